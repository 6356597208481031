# The loss of one machine filled the others' disks in turn

**State:** mended. **Found by** an independent test of copies, racks and drains.

**How it showed.** Twelve machines with disks 72% full lost one. Within seconds ten of the others were left out for full disks.

**Cause.** Each split of the vertex table was placed by itself, so all the lost ones went to one node. All that a full node held was then moved to the next.

**Fix.** Splits are placed together, by the bytes that each node holds. A full node [keeps its copies](left-out-rack-loses-its-copies.md).

**Test.** `a_lost_machines_splits_are_shared_out_and_no_others_move` in `crates/coordinator/src/placement/tests/splits.rs`, and `a_full_disk_is_not_emptied_onto_the_others` in `crates/coordinator/src/cluster/tests/sitting_out.rs`.

**Cost.** The leader places all splits once after each change of the ring.

**Attempt to break it.** It was among [the fixes to copies](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
