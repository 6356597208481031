# One `_SUCCESS` marked a download and an export

**State:** mended.

**How it showed.** An export was published while `submit --out` waited for its snapshot. Both commands succeeded, and readers got
every vertex twice.

**Cause.** A download cleared its folder once, at its start, and did not look again.

**Fix.** A download surveys the folder in its [turn](frozen-leader-guts-table.md), and replaces whatever table is there by then.
`submit --out` also looks again when a job fails. A publisher that is overtaken tries again.

**Test.** `tests/cluster/downloads.rs`, `a_table_that_is_exported_while_a_batch_waits_is_replaced_or_withdrawn`, found both tables
with 9fc7536. `crates/io/src/tables/publish/tests.rs`, `a_download_and_an_export_that_overlap_leave_one_table`, overlaps them at
each call. The reproduction says `held`.

**Cost.** A download lists its folder a few more times.

**Attempt to break it.** Downloads, exports, refused batches and failed jobs followed one another in one prefix of S3, with and
without a last slash and at a bucket's root. No files of two tables were left. The reproduction still says `held`.
