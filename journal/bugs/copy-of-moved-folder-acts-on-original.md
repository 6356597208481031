# A copy of a renamed folder shares the original's catalogue in etcd

**State:** open. **Found by** an independent attempt to break the fixes for the catalogue.

**How it shows.** The folder of an `up --etcd` cluster is renamed and then copied. `rm` on the copy removes the original's job. So it does if the copy is given etcd's address in another spelling.

**Cause.** `refuse_catalogue_of_original` looks for the original only where it last ran, and compares etcd's URLs as text.

**The fix to try.** Record which folder owns the catalogue by something that a rename keeps and a copy does not, such as its inode.

**Test.** `tests/sandboxed/test_copy_of_moved_folder_acts_on_original.py`, which is expected to fail.
