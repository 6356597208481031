# A hung export folder stalls everybody's jobs

**State:** open.

**How it showed.** At 9fc7536: the file system that two exports wrote to was frozen. Another user's search of two steps did not end until it
was thawed, and every node showed as up.

**Cause.** Suspected, from reading the code. An export's writers block on the threads that also drive passes (`crates/node/src/export.rs`).

**What was tried.** No fix has been tried yet.

**Test.** `tests/known_issues/test_hung_export_folder_stalls_jobs.py`, which is marked as expected to fail.
