# A write that etcd forgets is lost if the leader dies before it can write it back

**State:** open.

**How it showed.** In the simulation, `store_forgets_a_batch` with the power cut: etcd goes back as it does when a member
votes with an old disk, and the coordinator that led is lost at the same time.

**Cause.** The write is then only on the disk of the one member that was neither behind nor put back, and etcd overwrites it
there when that member rejoins. If no node was up when the write was acknowledged, its loss is not even noticed.

**What was tried.** [etcd-forgets-last-write](etcd-forgets-last-write.md) mends it while the leader lives, and otherwise has
the loss noticed, so that nothing is deleted and the operator can rebuild etcd from that member or restore a backup. Recovery
without the leader needs the nodes to hold the log's recent records and not only a stamp. A member can go back by any amount,
so that is a second replicated catalogue. It was not built.

**Test.** `testing/simulation/tests/simulation.rs`, `a_write_survives_when_the_store_forgets_it_and_the_leader_is_lost_too`,
which is expected to fail.

**Cost.** None.

**Attempt to break it.** Half of it could be mended. The write was also lost if the leader was only cut off, and a
coordinator that had just started took over before it came back, as happens when a whole machine returns with an old disk.
Such a successor stops at the nodes' stamps. If it has answered no client, it now marks its head as disowned first, and the
old leader writes back over it. On real machines the result was lost before this and is there after it. If the successor has
answered a client, the old leader saves a backup instead. See `leadership.rs`,
`a_leader_writes_back_over_rivals_only_if_all_disowned_their_terms_and_else_rescues_its_catalogue`.

For a leader that dies, no small and sound mend was found. The write must be somewhere else before it is acknowledged.
Waiting for all three members of etcd would stop the cluster whenever one is down, which is just when this happens. A copy
on the leader's own disk helps only if that machine returns, and then needs a second journal with its own rules for a full,
old or hung disk. Standbys hold no contents, and one that did would have to acknowledge every write.

That half had a gap. A leader that came back after the successor had taken over, but before it had disowned its term, saved its
backup and let the catalogue go, so the cluster stood still until somebody restored it. It now keeps the catalogue for as long as
a disowning could still let it write back. See `crates/catalogue/tests/model.rs`,
`a_leader_writes_back_over_a_rival_that_it_saw_lead_before_that_disowned_its_term`, which failed before.
