# INT96 timestamps outside 1677 to 2262 wrapped around

**State:** mended.

**How it showed.** Spark's 9999-12-31 was loaded as 1816-03-29, so filters left out every open account.

**Cause.** The decoder turns an INT96 into 64 bits of nanoseconds, with wrapping arithmetic.

**Fix.** The decoder is shown the column as twelve plain bytes (`parquet/pages.rs`), and `convert.rs` works out the time in 128
bits. A time that 64 bits of microseconds cannot hold is refused with its row. A check against files that Spark wrote found that
those in its legacy calendar have `0001-01-01` two days off, so a value before 1582 in such a file is refused too, unless `--type`
accepts it (`calendar.rs`).

**Test.** `crates/io/tests/tables/parquet_types.rs`, `an_int96_is_right_in_any_year`, with and without a dictionary, and
`a_day_that_spark_counted_in_the_julian_calendar_is_refused`. What is in `crates/io/tests` was seen to fail with the readers of
9fc7536. The reproduction now says `held`.

**Cost.** Spark's legacy files that have such early dates need a flag.

**Attempt to break it.** Random times of the years 1 to 9999, with NULLs, were loaded from files of pyarrow (both page versions,
with and without a dictionary) and of Spark, and came back equal. Spark's legacy calendar was refused. The fix had broken
fastparquet's INT96 files, which 9fc7536 read: that writer pads each page with eight bytes, which the decoder does not allow after
plain bytes. The padding is now cut off (`an_int96_is_read_from_a_page_that_its_writer_has_padded`, which failed before).
