# A repeated download rewrote a file that a lake's table had adopted

**State:** mended. **Found by** an independent test of the connectors.

**How it showed.** An Iceberg table adopted `result.parquet` with `add_files`, and deleted ten rows by position. After an upgrade, or a rerun on three nodes in the place of two, the same `submit --key --out` ran again without `--replace`. The file then had another size and order, so the table lost ten live rows and got the deleted ones back.

**Cause.** The table was the job's own, so no flag was asked for, and the draft was always moved over the file. But the order of a download's rows depends on the build and on the snapshot's shards.

**Fix.** Without `--replace`, a `result.parquet` of the same job and question stays, and only `_SUCCESS` is written. `result`, `submit --out` and Python share that code, on a disk and in S3. Exports had the rule already.

**Test.** `a_repeated_download_changes_no_byte_unasked` in `crates/publish/src/tests/rule.rs`.

**Cost.** A file whose rows have been damaged, but whose footer is whole, is written again only with `--replace`.

**Attempt to break it.** None yet.
