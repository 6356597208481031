# Text with a block of zeros in it loaded without the rows that belonged there

**State:** mended.

**How it showed.** A file that was preallocated and only partly written loaded with no warning (P61), if the zeros fell in a column that is not read, in text or in a
string id.

**Cause.** Only the first line was looked at for zero bytes.

**Fix.** A line is refused if it has 256 zeros in a row, which is half a sector, or if the file ends in a zero (`crates/io/src/tables/csv/records.rs`).

**Test.** `zeros_where_rows_were_never_written_are_refused` in `crates/io/tests/tables/guesses.rs`, which failed before.

**Cost.** Lines of 256 bytes or more are searched once more. A field that is padded with that many zeros is refused.

**Attempt to break it.** The first cases are refused on a cluster. Ordinary files from PyArrow, pandas, Polars, DuckDB and Spark load as before. Nothing was found,
but a hole of under 256 bytes is not seen.
