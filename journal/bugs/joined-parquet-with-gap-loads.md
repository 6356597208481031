# Joined Parquet files loaded as one of them, if the last had bytes that its footer did not name

**State:** mended.

**How it showed.** It is what was left of [joined Parquet files](joined-parquet-drops-rows.md). Files with the same layout were joined with `cat`, and the last had padding, metadata after its pages or a
Bloom filter without a length. The rows of one file were loaded, with no warning.

**Cause.** The seam was looked for at the one offset that the footer gives, and such bytes move it.

**Fix.** If a footer leaves N bytes unaccounted for, the last file begins within the first N, so those are searched (`crates/io/src/tables/parquet/footer.rs`). The search is bounded, since a file
can be sparse or hostile, and a file that passes a bound is refused: by a gap of over 129 MiB, or by more than 256 places that look like a seam.

**Test.** `joined_files_are_refused_though_the_last_has_padding` and `a_gap_that_is_too_large_to_search_is_refused` in `crates/io/tests/tables/parquet.rs`, which failed before.

**Cost.** A sound file with a gap has that many of its bytes read once more. One is wrongly refused if it passes a bound, or if it has a gap of N bytes and holds joined
Parquet files as an uncompressed value within its first N.

**Attempt to break it.** Files from Spark, with and without Bloom filters, and from PyArrow, Polars and DuckDB were joined, with up to 600 KB of padding. All 15
joins were refused, and each padded file loaded by itself. The two bounds were not tried on a cluster.
