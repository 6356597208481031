# A few rows of a failed job deleted an export

**State:** mended.

**Found by** an independent test of an analyst's work.

**How it showed.** `result ID --top 5 --out DIR` was refused over an export if the job was done, and deleted the export if it had
failed.

**Cause.** Withdrawing a table assumed that a whole download had been asked for.

**Fix.** [One rule](failed-result-deletes-later-table.md) decides both: a failed job removes only what it would have replaced.

**Test.** `crates/publish/src/tests/rule.rs`,
`a_table_goes_only_if_that_was_asked_for_and_never_for_an_earlier_batch_or_a_lesser_shape`, runs every command against every
table, on a disk and in S3.

**Cost.** None.

**Attempt to break it.** It was among [the fixes to results](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
