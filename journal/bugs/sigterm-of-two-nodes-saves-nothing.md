# Stopping nodes of two groups saved no checkpoint

**State:** mended. **Found by** an independent test of copies, racks and drains.

**How it showed.** One node of each of two groups got `SIGTERM`. The job went back from superstep 1,902 to 0.

**Cause.** The idle node was let go at once, though it stored the other group's checkpoint. The new routes voided that, and nobody asked again.

**Fix.** A node that is stopping stays until the passes that store on it have saved too. A request for a checkpoint is repeated with new routes until one is stored, whoever made it.

**Test.** `a_node_that_is_told_to_stop_stays_for_the_checkpoints_of_other_groups` and the test after it in `crates/coordinator/src/cluster/tests/precautions.rs`.

**Cost.** Stopping any node that holds copies has every group save, and may take its 5 s.

**Attempt to break it.** It was among [the fixes to copies](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
