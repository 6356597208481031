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

**Test.** The last three in `tests/known_issues/test_stop_before_mount_hides_data.py`, which all failed before.

**Cost.** If the disk is lost for good, the operator must remove one file to go back to the old catalogue.

**Attempt to break it.** Not yet made.
