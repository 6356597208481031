# A cluster started on the folders that it had left beneath its disks

**State:** mended.

**How it showed.** A cluster on one host was copied from beneath its mounts, loaded a snapshot, and was started again without the disks. It came
up with no snapshot and no error, and what it acknowledged from then on would have been hidden by the disks' return.

Two sound clusters waited 90 s and exited. One was on a volume below a line of `/etc/fstab` whose disk never comes. The other was in a container whose image has a mount
unit, but no systemd.

**Cause.** [The copy](stop-before-mount-hides-data.md) leaves the old folders, which counted as in use. The nodes' stamps were as old as the catalogue, so they showed
nothing. And every place above a folder was waited for, whoever was to mount it.

**Fix.** A coordinator does not use a catalogue that is marked as copied: it waits for the disk, and then exits and names the mark. A node with such a folder waits if its
disk is announced. Only places on the folder's own file system are waited for, and units only where systemd runs (`src/daemon/late_mount.rs`, `mounts.rs`).

**Test.** `test_a_catalogue_that_has_moved_to_its_disk_is_not_used_without_it` and the last two in `tests/sandboxed/test_stop_before_mount_hides_data.py`, which all failed before.

**Cost.** If the disk is lost for good, the operator must remove one file to go back to the old catalogue.

**Attempt to break it.** It failed if the disk came while the coordinator ran. The disk then has a catalogue of its own at the next start, so the one beneath was neither
copied nor marked, and the cluster later started on it without a snapshot. A hidden catalogue is now marked in that case too, and the mark is synced.
`test_a_catalogue_that_was_covered_while_it_ran_is_not_used_once_its_disk_has_gone_on` failed before. A process without `CAP_SYS_ADMIN` cannot reach beneath a mount, and so
marks nothing.

That mend was tried in turn, and held. A folder that is mounted on itself is not marked. A disk with an older catalogue does mark the newer one beneath it, but the coordinator stops
for the nodes' stamps, and the cluster is whole once the disk and the mark are removed.
