# Rows that start with `#` vanished without the promised warning

**State:** mended.

**How it showed.** There was no warning for a first line, for a row with a quoted comma, or for any line outside the samples.
`#,src,dst` shifted the ids.

**Cause.** Doubts came only from the plan's samples, and a comment's fields were counted without regard to quotes.

**Fix.** Readers judge every comment and string id, and keep their doubts in notes that outlast an attempt. The load's last
barrier gathers them into the snapshot's warnings. Comments above the first row are judged too, as is a file of nothing else.
`#,src,dst` is a header, and a commented header that puts the ids elsewhere is refused. A row that repeats the header is warned
of.

**Test.** `crates/io/tests/tables/guesses.rs`, `a_comment_that_looks_like_a_row_is_warned_of_wherever_it_is`,
`a_doubtful_string_id_is_warned_of_wherever_it_is` and `a_header_that_starts_with_a_hash_does_not_shift_the_ids`;
`crates/ingest/tests/load/resuming.rs`, `a_doubt_that_only_reading_raised_outlasts_the_attempt_that_read_it`. What is in
`crates/io/tests` was seen to fail with the readers of 9fc7536. The reproduction now says `held`.

**Cost.** A load's summary and its last barrier have a new field. A remark that happens to have the shape of a row is warned of.

**Attempt to break it.** Thirty files with comments were loaded beside 9fc7536, SNAP's usual preambles among them. Each row after
the header that starts with `#` was warned of. So was the ordinary `#FromNodeId ToNodeId` above two columns of integers, which no
longer is (`a_remark_above_two_columns_of_integers_is_not_warned_of`, which failed before).
