# A disk that was mounted late had its packs overwritten

**State:** mended.

**How it showed.** The nodes started on empty mount points, and their disks were then mounted. The next load destroyed the
snapshot on them.

**Cause.** The node numbered its packs from 0, as for the empty folder that it had listed, and renamed them by path over those on
the disk.

**Fix.** The node works through its folder's handle, passes over any pack number that is taken, and acknowledges nothing once the
path leads elsewhere, since a restart would not find it. That alone would leave hidden whatever was acknowledged before the mount.
So when a node's folder of the same cluster is mounted over its own, it copies its blobs there and starts again on it
(`src/daemon/late_mount.rs`). It does not move to any other mount, which may be a passing one: it then stores nothing, and
`status` says why. A restart after that is the same as a change of disk, and what it stored before is still beneath the mount. The
same holds if the node is stopped before the mount.

**Test.** `crates/storage/tests/sick_disks.rs`,
`a_folder_that_takes_the_place_of_the_open_one_is_not_touched_and_nothing_is_acknowledged` and
`a_pack_that_is_copied_into_an_open_folder_is_not_replaced`; `tests/cluster/disks.rs`,
`nodes_that_start_before_their_disks_are_mounted_move_to_them_and_lose_nothing`. All three failed with the fix undone. The
simulation has late disks too, but no paths, so its test passes either way. The reproduction says `held`, and its load succeeds.

**Cost.** A failed `open` for each pack, and five `stat`s a second. The folder beneath the mount is not emptied.

**Attempt to break it.** Not yet made.
