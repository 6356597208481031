# A leader whose own link reset connections kept the lead

**State:** mended.

**How it showed.** The audit reset one packet in fifty on its way to the leader's machine, and for the first time demanded progress meanwhile.
Every node's session broke about once a second: 636 failures in 150 s. A PageRank of 40 iterations took 139 s, and other users' commands had not
ended after five minutes.

**Cause.** A leader offered the lead only for nodes that stayed away. These were back at once, so it blamed and left out one sound node after another.

**Fix.** A leader that has standbys also offers the lead when, on several machines that are over half of those that run, one and the same process has joined again five times within eight
failure timeouts. A node that returns from a crash does not count, so a job that crashes nodes cannot escape its count by a change of leader.

**Test.** `crates/coordinator/src/cluster/tests/absences.rs`, `a_leader_offers_the_lead_if_the_sessions_of_most_machines_keep_breaking`. Without the fix it offers
nothing. So does the leader in `a_leader_whose_sessions_keep_being_reset_gives_way_once`, in `testing/simulation/tests/links.rs`. `python3 -m audit run --kinds reset_all_connections --faults 3` now gets a load and two jobs done within 21 s each time.

**Cost.** If the whole network resets connections, the lead [goes round for a while](lead-goes-round-under-resets.md), which costs a few seconds each time.

**Attempt to break it.** A leader on a starved host that evicts one to five machines in turn, twenty times over, does not offer the lead, and one with a bad link gives way just once.
Two things broke. Dead machines counted among those of which most had to fail, so with two dead of five the leader never gave way; they no longer count
(`machines_that_are_dead_do_not_keep_a_leader_whose_sessions_break_from_offering_the_lead`, seen to fail). And [the lead went round for ever](lead-goes-round-under-resets.md).
