# Repair counted a disk's room once for each node on it

**State:** mended. **Found by** reading the code.

**How it showed.** Three nodes on one disk were each given copies up to all of its room, while other disks had plenty.

**Cause.** [Placement's account of room](copies-ignore-room.md) was kept by node.

**Fix.** It is kept by host and device.

**Test.** `nodes_that_share_a_disk_share_its_room` in `crates/coordinator/src/cluster/tests/sitting_out.rs`.

**Cost.** None. Nodes that have addresses of their own, as containers do, are still taken to have disks of their own.

**Attempt to break it.** None yet.
