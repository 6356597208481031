# A write that etcd forgot was lost if the leader died before it could write it back

**State:** mended.

**How it showed.** On three real members, and in the simulation: etcd goes back as it does when a member votes with an old disk, and
the coordinator that led is lost at the same time. Its successors stopped at the nodes' stamps, and the write was gone.

**Cause.** The write was then only on the disk of the one member that was neither behind nor put back, and etcd overwrites it
there when that member rejoins.

**Fix.** A node on each of three machines keeps the catalogue's latest writes (`coordinator/src/keepers.rs`), and a client is answered
once two have synced its write. A successor that meets an unknown stamp asks each node that calls for that tail, commits it, and leads
again in a later term (`coordinator/src/leader/recall.rs`). A write is a step between two hashes of the whole contents
(`catalogue/src/tail.rs`), so tails fit together across leaders and compactions, a gap is seen, and the result is exactly the forgotten
state. What successors wrote meanwhile is undone, unless one drew a stamp, and then nothing is written. A standby that has seen the
store go back now takes over if nodes are calling it, and a leader whose term is below a node's moves on to a later one. Either used to wait
for a restart.

etcd's newer disks may be put back after the cluster has gone on, and end with stamps that reached no node. If no node shows one within
two failure timeouts, the leader saves that catalogue as a backup and follows the tail.

Two other ways were weighed. A copy on the leader's own disk fails in the simplest case, in which the leader's whole machine is the one
that comes back with an old disk. Waiting for all three members stops the cluster whenever one is down.

At first a stamp went out together with its write. A power cut then left one node with a stamp whose write no keeper had, and the
cluster stopped for a write of which no client knew. A stamp now waits for the keepers, and so does a deletion. The audit's `old_catalogue` then
found passes that began again from superstep 0, since checkpoints drew no stamp. With etcd they now do.

The tail [reaches back to a base](tail-too-short.md) of the whole catalogue. If no node was up to keep the write, it
is as before: the last leader writes back if it lives, and otherwise the stamps keep anything from being deleted.

**Test.** `testing/simulation/tests/simulation.rs`, `a_write_survives_when_the_store_forgets_it_and_the_leader_is_lost_too`, which
was the expected failure, and `every_batch_survives_a_store_that_keeps_going_back_as_its_leaders_and_a_disk_are_lost`, which found
the stamp that came too early. `crates/catalogue/tests/tail.rs` has compactions, undoing and gaps. Two more simulations have the standby and the newer
disks. The test that a loss is at least noticed now takes the tails away too. On three real members, with a client submitting throughout, every
acknowledged result was there and no process exited, whether the leader lived, was paused for 20 s, or was killed as a node lost its disk.

**Cost.** With etcd only. An answer after a write waits for two round trips and fsyncs in turn instead of one, and for up to 6 s once if
most nodes are silent. The leader hashes what it reads and writes, holds up to 16 MiB more, and sends that to each new keeper. A keeper
has more files. A coordinator that cannot recover exits two failure timeouts later. Each checkpoint costs every node one more fsync.
There are four new messages.

**Attempt to break it.** On three real members it held through a full restart, a keeper that was wiped, stale, dead, full or hung, a leader that
was paused, compactions, a restore on either side of the old state, and on one machine. No token is in a tail, and only its owner can read it. If
the keepers are over two failure timeouts late the leader exits, and the next one recovers. The simulation found
[writes that keepers had and did not give back](keepers-are-not-asked.md), and a check on real members [a tail that was far too short](tail-too-short.md).
[One case](only-witness-is-away.md) is beyond any tail.

An earlier attempt mended half of it. A successor that stops at the stamps, and has answered no client, marks its head as disowned, so that
an old leader that was only cut off can still write back over it. That leader keeps its catalogue for as long as a disowning could let
it. See `a_leader_writes_back_over_rivals_only_if_all_disowned_their_terms_and_else_rescues_its_catalogue` in `leadership.rs`, and
`a_leader_writes_back_over_a_rival_that_it_saw_lead_before_that_disowned_its_term` in `model.rs`.
