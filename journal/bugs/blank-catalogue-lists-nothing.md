# A lost catalogue passed for a new cluster, even beside the old nodes

**State:** mended. **Found by** a review of the known limits, and shown by an independent test.

**How it showed.** The coordinator's disk was lost, and two new machines booted first. After one load, the three old ones were turned away in silence, and job 1 was another job (P15, P20).

**Cause.** Nodes of another cluster counted only while the catalogue listed nothing.

**Fix.** Nodes remember when their cluster was first used. Two machines of an older cluster stop a leader, and `status` says why. If it has confirmed nothing, it takes their catalogue back. One machine is taken for a stray.

Until an old node calls, nobody can tell, and the leader answers as a new cluster's.

**Test.** `crates/coordinator/src/cluster/tests/lost_catalogue.rs`, `a_cluster_with_data_stops_for_two_machines_of_an_older_one_and_for_no_others`.

**Cost.** Two strays from an older cluster with the same credentials stop a sound one, until 30 s after they are stopped.

**Attempt to break it.** It was among [the fixes to the catalogue](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
