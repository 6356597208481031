# A leader that lacked an empty share wrote on its own disk

**State:** mended.

**Found by** an independent test of users' access.

**How it showed.** The leader made a user's folder and its mark in the bare mount point. The export failed, and went on failing
once the share held something.

**Cause.** The sign of a missing mount was that nodes find more of the path, and an empty share ties with an empty mount point.

**Fix.** The leader also hands over if most of the nodes that it asks agree on another inode for the path's last folder. It asks
for every destination on a disk.

**Test.** `tests/sandboxed/test_leader_without_mount.py`.

**Cost.** One call on a few nodes for each export into a folder that exists, which waits up to two seconds for a frozen one.

**Attempt to break it.** None yet.
