# A change of leader fails the batch that awaits the load of a growing table

**State:** mended.

**How it showed.** An independent test of requests found it. A stream appended to a Delta table while it was loaded, and the coordinator restarted. `load` succeeded with
a later version of the table, and every job of the batch that awaited it failed. `rerun` was refused.

**Cause.** The client repeats its request, and the new leader plans it afresh. `fail_jobs_of_displaced_loads` in `crates/coordinator/src/cluster/early_jobs.rs` takes it
for another load, because `Load::serves` compares only the files' fingerprint.

**Fix.** An accepted load has a record, with its requests' keys and its tables' versions. The next leader surveys those versions. If that does not give the same files, as when a folder has
grown, it surveys afresh, and the batch goes with the load as long as the columns are the same.

**Test.** `tests/sandboxed/test_growing_table_fails_waiting_batch.py`, and `crates/coordinator/src/cluster/tests/load_records.rs`.

**Cost.** One more table in the catalogue, and one more write for each load.

**Attempt to break it.** An independent test changed files across restarts. It found that a repeated load could take changed input, which is mended.
