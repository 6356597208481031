# An older job fills a folder that a failed download has left empty

**State:** open.

**Found by** [the work on waiting commands](waiting-submit-fills-emptied-folder.md).

**How it showed.** Tuesday's job fails, and its download empties the folder. Monday's job is then asked for, and its table comes there. Its footer names Monday's job. A batch is refused if any of its folders has a later table.

**Cause.** Only a file could say who emptied the folder. A download leaves one only while an earlier command waits.

**Why it stays.** A lasting note must lie in the folder or beside it. Released programs, and the audit, take every file that a failed download leaves there for a result. The cluster cannot keep it, since it never learns a download's folder.

**Test.** `a_folder_that_a_failed_download_has_left_empty_takes_no_earlier_table` in `crates/publish/src/tests/rule.rs` is expected to fail.
