# A change of leader fails the batch that awaits the load of a growing table

**State:** open.

**How it showed.** An independent test of requests found it. A stream appended to a Delta table while it was loaded, and the coordinator restarted. `load` succeeded with
a later version of the table, and every job of the batch that awaited it failed. `rerun` was refused.

**Cause.** The client repeats its request, and the new leader plans it afresh. `fail_jobs_of_displaced_loads` in `crates/coordinator/src/cluster/early_jobs.rs` takes it
for another load, because `Load::serves` compares only the files' fingerprint.

**The fix to try.** Record a load's key and the table's version in the catalogue when it begins, so that the next leader goes on with the same load.

**Test.** `tests/sandboxed/test_growing_table_fails_waiting_batch.py` is expected to fail.
