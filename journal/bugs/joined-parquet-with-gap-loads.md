# Joined Parquet files can still load as one of them, if the last has bytes that its footer does not name

**State:** open.

**How it showed.** It is what is left of [joined Parquet files](joined-parquet-drops-rows.md). Files with the same layout are joined with `cat`, and the last has padding, metadata after its pages or a
Bloom filter without a length. The rows of one file are loaded, with no warning. The joins of files from PyArrow, DuckDB and Polars that were tried are refused.

**Cause.** The seam is looked for at the one offset that the footer gives, and such bytes move it.

**What was tried.** Refusing any gap would refuse valid files. A search around the offset has not been tried. It would also find files that are stored as values.

**Test.** `joined_files_are_refused_though_the_last_has_padding` in `crates/io/tests/tables/parquet.rs`, which is expected to fail.

**Cost.** None.
