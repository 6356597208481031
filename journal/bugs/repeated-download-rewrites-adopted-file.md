# A repeated download rewrote a file that a lake's table had adopted

**State:** mended.

**Found by** an independent test of the connectors.

**How it showed.** After an upgrade or a rerun, the same `submit --key --out` put the rows in another order under the same name. An Iceberg table's deletes by position then hit other rows.

**Cause.** The table was the job's own, so no flag was asked for. [Exports kept theirs](rerun-export-deletes-adopted-files.md), and downloads did not.

**Fix.** Without `--replace`, a whole `result.parquet` of the same job and question stays, and the draft is dropped.

**Test.** `a_repeated_download_changes_no_file_unasked` in `crates/publish/src/tests/rule.rs`.

**Cost.** A file that is damaged before its footer, or that an earlier build wrote wrongly, is written again only with `--replace`.

**Attempt to break it.** It found that [a damaged file is kept with exit 0](repeated-download-keeps-damaged-file.md). The fix stays, since the loss was worse.
