# Losing the coordinator's disk lost every job since the last backup

**State:** mended. **Found by** a review of the known limits, and shown by an independent test.

**How it showed.** On a default cluster the coordinator's folder was emptied. After the last backup was restored, a job that had been `done` did not exist (B3, P12, P14).

**Cause.** Only etcd had keepers and voters that a write waits for. Both copies of the embedded store are on one disk.

**Fix.** Both stores have the same rules, and the embedded store's own are deleted. Three things were added.

- A write must be with a keeper apart from the coordinator's machine and rack, however slow that is.
- A catalogue that has confirmed nothing takes the id of the cluster whose nodes keep calling, and counts as gone back. It does so in memory only, so a failed attempt leaves nothing behind. It waits 5 s first, since nodes that have a leader find it sooner.
- A new cluster needs two machines. Otherwise a node that had lost the same disk would found one, and tell clients that nothing exists.

Since a write now waits for most machines, `give-up` of the missing ones also takes their votes away.

**Test.** `tests/cluster/lost_catalogue.rs`, `the_nodes_give_back_a_catalogue_that_is_lost_with_one_of_them`. The simulation's `embedded_store_storm` loses the machine or puts it back, among restores and revocations, and the model of the voters runs with the embedded store too.

**Cost.** A write waits for a keeper's and a majority's disks. On four local nodes, in debug builds on a busy host, the median of 100 small writes was 7.3, 2.7 and 3.5 ms before, and 13.2, 13.7 and 13.7 ms after, in alternating runs.
No batch is accepted while every node is paused. With half of the machines lost at once, the first write waits a failure timeout and 8 s. With most lost, writes wait until half are back, or for the operator.
Three nodes hold a tail, and the leader holds one in memory. Each change of the voters sends stamps to every node, so above 32 nodes newcomers are gathered for 5 ms a node. The protocol and the catalogue's root have new fields.

**Attempt to break it.** It was among [the fixes to the catalogue](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
