# A repeated export renames its parts if `_SUCCESS` was removed

**State:** mended. **Found by** a check of the faults that had no test.

**How it shows.** An export to S3 is repeated without `--replace`, after its `_SUCCESS` has been removed. Every part gets a new name, which breaks a table that names them. On a disk the names stayed.

**Cause.** `finish_publishing` in `crates/publish/src/staging.rs` [keeps the names](repeated-s3-export-renames-files.md) only of a table whose marker stands, since an overtaken publisher may still be removing the parts of any other.

**Fix.** A table that has all its parts keeps their names, and gets its marker back, unless an earlier turn is there. A turn whose removal of a part has had no answer now stays, so that it is.

**Test.** `test_a_repeated_export_keeps_its_names_without_its_marker` in `python/tests/test_known_files.py`.

**Cost.** After such an outage the next turn waits a second.
