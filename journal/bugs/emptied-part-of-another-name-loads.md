# A part that had lost all its bytes was passed over if its extension was an unusual one

**State:** mended.

**How it showed.** In the attempt to break [the refusal of such parts](empty-gzip-part-loads.md). A `b.pq` of no bytes beside a sound `a.pq` loaded with only `a`'s rows, and no warning. So it was with `.parq`, `.snappy`,
`.deflate`, `.zstd` and `.bgz`.

**Cause.** A file of no bytes has only its name to show its format, and those names were not on the list.

**Fix.** The list is longer, and its neighbours now speak for any other name. A file of no bytes is refused if the table's first file that has some, and has the same extension or likewise none,
is Parquet or gzip (`crates/io/src/tables/listing.rs`). Hadoop's `_$folder$` objects are passed over as before.

**Test.** `an_emptied_part_is_refused_whatever_its_format_is_called` in `crates/io/tests/tables/folders.rs` and `an_emptied_part_is_refused_if_it_is_named_like_the_parquet_beside_it` in `parquet.rs`,
which failed before. The tests in `guesses.rs` padded a table with such files. Theirs are now named `.csv`, and they ask the same.

**Cost.** One read of four bytes for each extension that empty files have. Hive's empty buckets, and a marker such as `DONE` beside Parquet files without an extension, are refused too, since nothing tells them from a lost part.

**Attempt to break it.** An empty `.pq`, `.snappy`, `.zstd` or `.foo` beside Parquet is refused. Spark's outputs without rows load as before, as do folders in S3
with placeholders and `_$folder$` objects. The function `beyond_samples` still makes 600 files and the same text, so each sample is as small as it was; its tests still
ask for an error at line 40,002. Nothing was found.
