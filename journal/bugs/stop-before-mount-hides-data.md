# Nodes that are stopped before their disks are mounted leave their data beneath the mounts

**State:** open.

**How it showed.** Two nodes started on empty mount points and stored a snapshot. They were stopped, their disks were mounted, and
they were started again. Both copies of the snapshot were then out of sight. Nothing is deleted: the files are there again without
the mount.

**Cause.** To the cluster this is a change of disk on two machines at once.

**What was tried.** A node that is running at the mount [copies its data](late-mount-overwrites-packs.md) to the disk, [even a
blank one](blank-mount-hides-data.md). One that starts later cannot look beneath a mount without privileges. It could refuse to
store on an empty folder, but cannot tell that from a new disk, with which it must return unasked. An embedded catalogue that a
mount covers is not copied either. Start the processes only once their disks are mounted, as systemd's `RequiresMountsFor` does.

**Test.** `tests/known_issues/test_stop_before_mount_hides_data.py`, which is expected to fail.
