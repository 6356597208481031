# Monday's late command replaced Tuesday's table

**State:** mended.

**Found by** an independent test of an analyst's work.

**How it showed.** Monday's `submit --out` or `export` was still waiting when Tuesday's ended. It then put its own rows under a
fresh `_SUCCESS`, and both succeeded.

**Cause.** A table's age was asked only before it was removed, and not before it was replaced.

**Fix.** [The one rule](failed-result-deletes-later-table.md) refuses to replace a later batch's table, with or without
`--replace`. Sparing only a table that has appeared since the command began was considered, but Python's `save` waits for its job
before it starts a command, and so does a scheduler's retry.

**Test.** `crates/publish/src/tests/rule.rs`,
`a_table_goes_only_if_that_was_asked_for_and_never_for_an_earlier_batch_or_a_lesser_shape`, runs every command against every
table, on a disk and in S3.

**Cost.** To go back to an earlier batch, the user must remove the folder first.
The reproduction of [a frozen leader](frozen-leader-guts-table.md)
went back in that way as part of its set-up, and must now empty the folder too.

**Attempt to break it.** It was among [the fixes to results](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
