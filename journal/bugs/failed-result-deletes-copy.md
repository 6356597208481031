# A `result` that failed deleted the earlier copy

**State:** mended.

**How it showed.** A misspelt `--with`, or an upload that S3 throttled, left an empty folder.

**Cause.** The folder was cleared first unless the whole label was the same, and a failed upload deleted `result.parquet`.

**Fix.** `result` removes nothing until the new file is whole, unless the job has failed. An upload goes to a hidden name. One
download replaces another without the marker going.

**Test.** `tests/cluster/downloads.rs`, `a_result_that_fails_for_any_other_reason_than_its_job_keeps_the_earlier_table`, found the
folder empty with 9fc7536. For S3 there is `crates/io/src/tables/publish/tests.rs`,
`a_download_that_cannot_be_uploaded_leaves_the_earlier_table`. The reproduction says `held`.

**Cost.** The disk needs room for both copies for a moment.

**Attempt to break it.** On a full disk a `submit --out` failed, and the earlier copy stayed. But one that was refused or stopped
[still lost it](refused-batch-deletes-downloads.md), which is mended.
