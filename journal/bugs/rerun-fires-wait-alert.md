# A rerun counted as having waited since its batch was submitted

**State:** mended. **Found by** an independent test of the operator's tools, by reading.

**How it showed.** `phantom_longest_wait_seconds` was a day as soon as yesterday's job was rerun, which fires `PhantomJobsWait`.

**Cause.** The metric had only the batch's time to go by.

**Fix.** A batch's summary has `queued_since`.

**Test.** `a_job_that_is_rerun_has_waited_only_since_then` in `crates/coordinator/src/cluster/tests/shares.rs`.

**Cost.** None.

**Attempt to break it.** None yet.
