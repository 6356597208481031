# A repeated export after a rerun deleted files that a lake's table had adopted

**State:** mended. **Found by** an independent test of the connectors.

**How it showed.** An export was adopted with Iceberg's `add_files`. The result was lost and rerun. The same `export`, without `--replace`, deleted all 32 files and wrote them under new names.

**Cause.** The table was the job's own, so no flag was asked for. But the files' names hash the run that made the result.

**Fix.** Without `--replace`, a marked table of the same job and question stays under the names that it has. If it has not one file for each shard, the export asks for the flag.

**Test.** `the_export_of_a_job_that_was_run_again_deletes_no_file_unasked` in `crates/publish/src/tests/rule.rs`.

**Cost.** The folder keeps the first run's rows. A rerun on a snapshot with another number of shards needs the flag.

**Attempt to break it.** None yet.
