# A dead Iceberg writer's rows load from the folder alone

**State:** open. No rule that reads only the folder can end it.

**How it shows.** A writer dies after writing its file of metadata and before its catalogue points to it. With no version hint and no SQLite catalogue
near, a load of the table's folder has that writer's rows, and warns that nothing confirmed them. After the next commit it no longer has them.

**Cause.** A commit changes a row in the catalogue and nothing else. `test_a_commit_leaves_no_trace_in_the_warehouse` compares the name and the time of change
of every file and folder just before a commit and after it, and they are equal. A rule must therefore treat both alike. To refuse both refuses every ordinary
table whose catalogue is a service, and to take the file before gives every such table one commit late. [The other options](../iceberg-commits.md#options).

**Looked at again.**

| evidence | why it does not decide |
|---|---|
| The head's age | A dead writer's file grows old just as a committed one does |
| Times of access | S3 has none, and a backup or an earlier load sets them too |
| `write.metadata.delete-after-commit.enabled`, which removes the oldest file after a commit | It is off by default, acts only once the log is full, and its failures are ignored |

**To avoid it,** give the path of the metadata that the catalogue names, or in Python the pyiceberg table itself.

**Test.** `test_a_dead_writers_rows_are_not_loaded_from_the_folder_alone` in `python/tests/test_iceberg_commits.py` is expected to fail.
