# Nodes that were stopped before their disks were mounted left their data beneath the mounts

**State:** mended.

**How it showed.** Two nodes started on empty mount points and stored a snapshot. They were stopped, their disks were mounted, and
they were started again. Both copies of the snapshot were then out of sight. So was an embedded catalogue that a mount covered, even
under a running coordinator.

**Cause.** Only a node that was running at the mount [copied its data](late-mount-overwrites-packs.md) to the disk. To the cluster
anything else was a change of disk on two machines at once.

**Fix.** Three rules (`src/daemon/late_mount.rs`, `mounts.rs`). A process makes no folder for its data where `/etc/fstab` or an enabled
mount unit has yet to mount a disk: it waits 90 s, and then exits. A process that may mount looks beneath the mounts above its folder, with
`open_tree`, and copies what it finds there before it joins. It marks that folder, so that a disk which is emptied later stays empty.
And the embedded catalogue gives every write to a blank disk that covers it, as well as to its folder, so that it does not matter
whether the mount stays (`catalogue/src/store/embedded/mirror.rs`).

Nothing is copied to a disk of another cluster, or over a catalogue. The log says that data is hidden, and the process starts on the disk.
[One case](unannounced-mount-hides-data.md) is beyond any process.

**Test.** `tests/sandboxed/test_stop_before_mount_hides_data.py`, whose first test was the expected failure. All four fail
with the build before, and pass now. Waiting for a mount unit, and a copy that fails, have no test.

**Cost.** A new process does not start under a line of `/etc/fstab` whose disk never comes, unless the line says `noauto`. A folder that
is in use there already only gets a warning. The first start on the disk takes as long as the copy, and the folder beneath is not emptied.
A blank disk over a running catalogue is busy until the coordinator ends.

**Attempt to break it.** The copy only adds blobs and raises numbers, and never goes over a catalogue. But the folder that it leaves behind
[was used again when the disk was absent](moved-catalogue-is-used-again.md), and two kinds of sound process did not start, which the same file records.
A folder directly under a `nofail` line still waits, since those are the disks that come late.
