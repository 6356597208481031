# An earlier export filled a folder that a later failure had left empty

**State:** mended. **Found by** an attempt to break [the fix for `submit --out`](waiting-submit-fills-emptied-folder.md).

**How it showed.** Last night's `export` ended after tonight's job of the same name had failed. Its table then passed for tonight's, unless another of its jobs met a later table.

**Cause.** An empty folder does not say who emptied it. Only `submit --out` left word that it waited, and only downloads answered.

**Fix.** An export leaves that word too, while it waits for its job, and after that its staged files count as such. The export of a failed job leaves a note even if nobody waits, which stays until that job's
table or a later one comes. Exports and downloads read the notes within their turn (`crates/publish/src/awaited.rs`). A download's failure still answers only those who wait, since programs
take every name in `--out` for a result. So an old job that someone asks for by its id afterwards is written.

**Test.** `a_folder_that_a_failed_export_has_left_empty_takes_no_earlier_table` and `an_export_that_waits_or_is_being_written_hears_of_a_later_downloads_failure` in `crates/publish/src/tests/rule.rs`,
and `test_an_earlier_export_leaves_a_folder_that_a_later_failure_has_emptied` in `python/tests/test_export.py`.

**Cost.** About four more requests to S3 for each table, and one more task that a node may be given. A failed job's export makes its destination, and leaves a hidden folder there.

**Attempt to break it.** None yet.
