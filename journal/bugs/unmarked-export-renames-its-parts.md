# A repeated export renames its parts if `_SUCCESS` was removed

**State:** open. **Found by** a check of the faults that had no test.

**How it shows.** An export to S3 is repeated without `--replace`, after its `_SUCCESS` has been removed. Every part gets a new name, which breaks a table that names them. On a disk the names stayed.

**Cause.** `finish_publishing` in `crates/publish/src/staging.rs` [keeps the names](repeated-s3-export-renames-files.md) only of a table whose marker stands, since an overtaken publisher may still be removing the parts of any other.

**The fix to try.** Keep them too if the folder shows no earlier turn, or else refuse without `--replace`.

**Test.** `test_a_repeated_export_keeps_its_names_without_its_marker` in `python/tests/test_known_files.py` is expected to fail.
