# A rare quoted line break failed a load

**State:** mended.

**How it showed.** A valid file with one quoted line break, which lay across a multiple of 8 MiB, was refused.

**Cause.** A split began at its first line break, though that might be inside quotes.

**Fix.** A reader starts 64 KiB before its split, and falls into step there. If that text does not come out as rows it starts 1
MiB and then 17 MiB earlier (`csv/boundary.rs`). The reader of the split before checks that it ended at the same place, so a wrong
guess still fails the load and never loses a row. That is left for a quoted field with over 64 KiB of lines that all have the
width of rows.

**Test.** `crates/io/tests/tables/csv.rs`, `a_rare_quoted_line_break_may_lie_across_two_splits`. What is in `crates/io/tests` was
seen to fail with the readers of 9fc7536. The reproduction now says `held`. `a_split_that_starts_inside_quotes_is_an_error` now
has a field of the kind that is left.

**Cost.** Each split of 8 MiB cuts 128 KiB more into fields, and makes a few more requests to S3.

**Attempt to break it.** Twelve files of 135 MiB had quoted fields of up to 9,000 lines (prose, blank lines, comments, rows and
quotes) across their boundaries and across the starts of their run-ups, with each line end and three delimiters. All gave the
right numbers of edges and vertices. The case that was left was [mended later](long-field-of-rows-fails-load.md).
