# A hard link in a load root opens a closed column

**State:** open. **Found by** an independent test of access.

**How it shows.** The operator loads a file from a private folder, and closes `wage`. A load root has a hard link to that file, as `cp -l` and `rsync --link-dest` leave. The grant is accepted, and the user loads the link and reads the column.

**Cause.** [The check of load roots](load-root-opens-closed-columns.md) knows folders by name, and not files by inode.

**The fix to try.** Note at the load whether a file has other links, and refuse to close its columns if a root is on its file system. No check can see a copy.

**Test.** `test_a_closed_column_is_not_read_through_a_hard_link` in `python/tests/test_known_access.py` is expected to fail.
