# A user can load a closed column from a load root

**State:** mended for files that the operator has loaded or is loading, and open for others. **Found by** the check of the promises (P57, P70).

**How it showed.** The operator's input lay in a `--load-root`. A user to whom a column was closed loaded the same files, and read it from her own snapshot.

**Cause.** A root gives its files to every user, and a grant covered only snapshots.

**Fix.** Her survey is given the paths from which the operator has loaded a column that is closed to her. It refuses whatever overlaps them, with links and globs resolved, before it opens
a file, and again for each file of the plan.

**What no check can close.** Before the operator's load begins, nothing tells its files from those that were put there for users, and nothing ever tells a copy of them. Nor does anything say
that a file is closed to a user who has no grant at all. A link counts for where it leads now, and [a removed snapshot](removed-snapshot-opens-closed-file.md) closes nothing. Only keeping the input out of the roots closes it.

**Test.** `the_files_of_a_closed_column_cannot_be_loaded_by_any_path` and the next test in `tests/api/grants.rs`. In `tests/sandboxed/test_load_root_opens_closed_columns.py` she loads first, and it is expected to fail.

**Cost.** She cannot load the open columns of those files either. The message for a survey has another field. Her survey lists the operator's folders that hold such a column, if they are on a root's mount.

**Attempt to break it.** It found that a file stayed open if the operator named it by a link or a glob outside the root, since only paths that were spelled inside one were resolved. All that lead to a root's mount are now, with the links in the folders that they name.
A second attempt found [a hang](operators-mount-blocks-users-loads.md), which is mended, and [more ways](closed-file-opens-beside-broken-link.md), which are open.
