# A write that etcd forgets is lost if the leader dies before it can write it back

**State:** open.

**How it showed.** In the simulation, `store_forgets_a_batch` with the power cut: etcd goes back as it does when a member
votes with an old disk, and the coordinator that led is lost at the same time.

**Cause.** The write is then only on the disk of the one member that was neither behind nor put back, and etcd overwrites it
there when that member rejoins. The same holds if a coordinator that has just started takes over before the last leader
reaches etcd again.

**What was tried.** [etcd-forgets-last-write](etcd-forgets-last-write.md) mends it while the leader lives, and otherwise has
the loss noticed, so that nothing is deleted and the operator can rebuild etcd from that member or restore a backup. Recovery
without the leader needs the nodes to hold the log's recent records and not only a stamp. A member can go back by any amount,
so that is a second replicated catalogue. It was not built.

**Test.** `testing/simulation/tests/simulation.rs`, `a_write_survives_when_the_store_forgets_it_and_the_leader_is_lost_too`,
which is expected to fail.

**Cost.** None.

**Attempt to break it.** Not yet made.
