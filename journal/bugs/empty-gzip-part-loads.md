# A compressed part of no bytes loaded as a part without rows

**State:** mended.

**How it showed.** A folder held `a.csv.gz` and a `b.csv.gz` of no bytes, as a crash or a failed copy leaves. It loaded without
a warning, and the graph lacked the rows of `b.csv.gz` (P61).

**Cause.** Gzip is known by a file's first bytes, so this one was taken for empty text. In S3 it was taken for a folder's placeholder,
as was a `.parquet` object of no bytes.

**Fix.** The listing refuses a file of no bytes whose name ends in `.gz`, `.gzip`, `.bz2`, `.xz`, `.zst`, `.lz4` or `.parquet`.
Hidden names are passed over as before. So is an object in S3 that has others below it, or whose key ends in a slash.

**Test.** `crates/io/tests/tables/folders.rs`, `a_compressed_part_of_no_bytes_is_refused_and_other_empty_files_are_not`, which
failed before. S3 was tried by hand, with and without placeholders.

**Cost.** A file that `touch` made under such a name is refused too. In S3 each such object costs one request.

**Limits.** Plain text of no bytes is valid, and cannot be told from a file that lost them.

**Attempt to break it.** Gzip files without rows from Python, DuckDB and PyArrow still load, as do hidden files and placeholders in S3. Those cut to 0, 1, 2 or 10 bytes are refused.
[Other extensions](emptied-part-of-another-name-loads.md) were still passed over, and are now refused too.
