# A long quoted field whose lines look like rows fails a load

**State:** open.

**How it showed.** A valid text file is refused if a quoted field that the samples miss has over 64 KiB of lines with the width of
rows just before a multiple of 8 MiB. The message says to gzip the file or convert it. No row is lost or repeated.

**Cause.** A split's reader starts 64 KiB early, and nothing in those lines shows that they are inside quotes.

**What was tried.** The run-up [mended](rare-line-break-fails-load.md) every other case that was tried. A longer one only moves
the limit: a row may have 16 MiB, so to be certain each split of 8 MiB would have to read twice that beside it.

**Test.** `crates/io/tests/tables/csv.rs`, `a_long_quoted_field_whose_lines_look_like_rows_may_lie_across_two_splits`, which is
expected to fail.
