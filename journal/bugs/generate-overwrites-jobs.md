# `generate` overwrote the user's `jobs.jsonl`

**State:** mended.

**How it showed.** A batch that the user had written under that name was replaced without a word.

**Cause.** Only the tables were checked for files that were not generated.

**Fix.** A hidden file, `.generated`, lists the length and checksum of the batch files that were written. One that matches neither
it nor the new text is refused, before anything in the folder is changed.

**Test.** `a_batch_file_that_the_user_wrote_or_changed_is_never_replaced` in `crates/io/tests/generate.rs`, which fails without
the fix. The reproduction says `held`.

**Cost.** A batch file that an earlier build generated with other settings must be removed by hand.

**Attempt to break it.** A batch file that the user wrote while the tables were being generated was still replaced, since it was
checked only at the start. It is now checked again before it is written
(`a_batch_file_that_the_user_writes_while_the_graph_is_generated_is_not_replaced`, which failed before).
