# A file without a header took another file's

**State:** mended.

**How it showed.** Beside `amount,src,dst`, the row `3,4,500` gave the edge from 4 to 500. An unrecognised header also lost its
warning.

**Cause.** Any header of the same width was shared, in case one big file had been cut up.

**Fix.** If sharing a header would change the ids or a column that is read, the load is refused until `--missing-header shared` or
`positions` settles it (`csv/headers.rs`). If both readings agree, no flag is needed. The warning stays either way.

**Test.** `crates/io/tests/tables/guesses.rs`, `a_file_takes_the_header_of_another_only_when_told_to` and
`a_file_without_a_header_needs_no_flag_if_both_readings_agree`. What is in `crates/io/tests` was seen to fail with the readers of
9fc7536. The reproduction now says `held`. `a_folder_is_one_table` relied on the guess, and now gives the flag.

**Cost.** A file that was cut up with one header may need the flag. The request for a load has the new field `missing_header`.

**Attempt to break it.** Twelve folders that mix headers, orders and widths were loaded beside 9fc7536. Each gave the same rows or
was refused with the flag. A vertex table that was cut up with one header always needs the flag, since all its columns are read.
