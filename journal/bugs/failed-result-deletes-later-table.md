# Fetching an old batch deleted a later run's table

**State:** mended.

**Found by** an independent test of an analyst's work.

**How it showed.** A job failed, was mended, and was downloaded by a later batch. `result --batch` of the first batch into that
folder then deleted the good table.

**Cause.** Each command had its own test of what is stale. That of `result` took any other job's table for it. On a full disk it
also went by a survey from before its turn.

**Fix.** A command states which table it was asked for, and `Publisher` in `crates/publish` alone decides what may go. On a full
disk the folder is surveyed again.

**Test.** `crates/publish/src/tests/rule.rs`,
`a_table_goes_only_if_that_was_asked_for_and_never_for_an_earlier_batch_or_a_lesser_shape`, runs every command against every
table, on a disk and in S3. `tests/cluster/replacing.rs` does so with real processes.

**Cost.** None.

**Attempt to break it.** It was among [the fixes to results](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
