# A mount that nothing announced hides the data of a stopped process without privileges

**State:** no fault. It deletes nothing, and equals two disks that are replaced at once. [The operations manual](../../docs/operations.md#when-something-fails) says what to do.

**How it showed.** As in [stop-before-mount-hides-data](stop-before-mount-hides-data.md), with nodes that lack `CAP_SYS_ADMIN`, and disks
that are mounted by hand on two machines while both nodes are stopped. The snapshot shows as lost. Nothing is deleted: it is there again
without the mounts, and one start with privileges copies it to the disks.

**Cause.** To such a process the mount is a change of disk.

**What was tried.** Every case in which a process can know or see is mended. In this one no mend is possible. The first process cannot
refuse, since nothing tells its folder from one that will never be covered. None runs at the mount. The second cannot look beneath: Linux
locks inherited mounts together in a user namespace, just so that nobody can, and refuses `open_tree` and a plain bind there. A note
outside the folder could only make it refuse to start, which brings no data back, and would keep out a node whose disk was really replaced.

The first process could keep hard links to its files in a second folder, such as one in `/var/tmp`. But no folder is known to be writable, on the same file
system and safe from mounts. Users' data would also outlive the removal of a node's folder, unseen and taking its space, on every host that never sees such a mount.

**Test.** There was one that was expected to fail. It is gone, since nothing promises what it asserted.

**Cost.** None.
