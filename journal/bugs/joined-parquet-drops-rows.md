# Of Parquet files joined with `cat`, only one's rows were loaded

**State:** mended.

**How it showed.** Two files with the same layout were joined into one. It loaded without a warning, with half of the rows (P61).

**Cause.** Only the last footer is read. Its offsets count from the start of its own file, so they led to the first file's pages.

**Fix.** The bytes between the end of all that a footer refers to and the footer itself are counted. If files were joined, the last
begins at that offset. The file is refused if the magic is there twice, after a length that leads back to the start of a footer.
A gap alone proves nothing, since writers leave padding and metadata there.

**Test.** `crates/io/tests/tables/parquet.rs`, `files_that_were_joined_into_one_are_refused`, which failed before, and
`padding_before_the_footer_is_not_taken_for_another_file`.

**Cost.** A file that has such a gap takes one more read of 12 bytes.

**Limits.** The seam was missed if the last file had a gap of its own. [It is now searched for](joined-parquet-with-gap-loads.md).

**Attempt to break it.** Valid files from PyArrow, DuckDB and Polars load, also those without rows and one that holds joined files as values. All of 14 joins were refused. Files from Spark were not tried.
