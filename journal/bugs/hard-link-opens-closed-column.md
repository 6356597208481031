# A hard link in a load root opens a closed column

**State:** mended. **Found by** an independent test of access.

**How it shows.** The operator loads a file from a private folder, and closes `wage`. A load root has a hard link to that file, as `cp -l` and `rsync --link-dest` leave. The grant is accepted, and the user loads the link and reads the column.

**Cause.** [The check of load roots](load-root-opens-closed-columns.md) knows folders by name, and not files by inode.

**Fix.** If a file that gives a column has several names, the operator's survey looks for its inode in the roots, and notes a root that has it as one that holds the file.
Refusing every such file on a root's file system would have refused the input of anyone whose backups use `--link-dest`.

**Test.** `test_a_closed_column_is_not_read_through_a_hard_link` in `python/tests/test_known_access.py`, and `a_hard_link_counts_only_for_the_root_that_has_it` in `crates/tables/src/places.rs`.

**Cost.** One more call on each such file. Only a load of files with several names lists the roots, and waits if one hangs. A root with over a million names is taken to hold them.

**What is left.** A link that is made after the load, or lies in a root that is added after it, is like a copy: whoever put it there has published the file.

**Attempt to break it.** An independent test found that a link in a volume which is mounted below a load root is not seen, since the search leaves out a folder on another device with all below it. That is open, and has no test.
