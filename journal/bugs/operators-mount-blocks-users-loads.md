# A hung mount of the operator's held up users' loads

**State:** mended before any release had it. **Found by** an independent attempt to break the fixes.

**How it showed.** While a mount outside the load roots hung, a user to whom a column from there was closed could not load her own file (P94).

**Cause.** [A fix](load-root-opens-closed-columns.md) resolved the operator's paths on every disk.

**Fix.** Only those are resolved that overlap a root, or that lead to a root's mount by links on local disks.

**Test.** `tests/sandboxed/test_operators_mount_blocks_users_loads.py`.

**Cost.** A link into a root stays unseen if it lies in a folder on another mount.

**Attempt to break it.** None yet.
