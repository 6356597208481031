# Python's `cluster.batch(id)` does not know of removed jobs

**State:** mended. **Found by** an independent test of the fixes to requests.

**How it shows.** With a night's failed job removed, `cluster.batch(id).wait()` returns (P116). `save` and `to_arrow` do raise.

**Cause.** It lists the batch's jobs, and never reads how many have been removed.

**Fix.** The `wait` of a batch that was looked up reads that count.

**Test.** `test_a_batch_that_is_looked_up_later_knows_that_a_job_was_removed` in `python/tests/test_waits.py`.

**Cost.** One more command for such a wait.

**Attempt to break it.** None yet.
