# INT96 timestamps outside 1677 to 2262 wrapped around

**State.** mended.

**How it showed.** Spark's 9999-12-31 was loaded as 1816-03-29, so filters left out every open account.

**Cause.** The decoder turns an INT96 into 64 bits of nanoseconds, with wrapping arithmetic.

**Fix.** The decoder is shown the column as twelve plain bytes (`parquet/pages.rs`), and `convert.rs` works out the time in 128
bits. A time that 64 bits of microseconds cannot hold is refused with its row.

**Test.** `crates/io/tests/tables/parquet_types.rs`, `an_int96_is_right_in_any_year`, with and without a dictionary. The
reproduction now says `held`.

**Cost.** None known.

**Attempt to break it.** Not yet made.
