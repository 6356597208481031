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
`status` says why. A [blank disk](blank-mount-hides-data.md) is given a copy all the same. A node that is
[stopped before the mount](stop-before-mount-hides-data.md) copies at its next start.

**Test.** `crates/storage/tests/sick_disks.rs`,
`a_folder_that_takes_the_place_of_the_open_one_is_not_touched_and_nothing_is_acknowledged` and
`a_pack_that_is_copied_into_an_open_folder_is_not_replaced`; `tests/cluster/disks.rs`,
`nodes_that_start_before_their_disks_are_mounted_move_to_them_and_lose_nothing`. All three failed with the fix undone. The
simulation has no paths, and so cannot overwrite a pack. Its `no_job_is_done_on_a_folder_that_a_late_disk_hides` fails if a covered folder acknowledges anything.
The reproduction says `held`, and its load succeeds.

**Cost.** A failed `open` for each pack, and five `stat`s a second. The folder beneath the mount is not emptied.

**Attempt to break it.** Blank disks that were mounted on every machine hid both copies from the next start, which is
[mended](blank-mount-hides-data.md). A stop before the mount [did too](stop-before-mount-hides-data.md). On a running cluster,
nothing was lost to mounts that came and went within 0.3 to 4 s, or to late disks that were full: the nodes moved once there was
room. A coordinator that started before its own disk was mounted had its nodes refused as another cluster's, and all results were
there after a restart on the disk.
