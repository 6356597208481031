# The download of a batch passed over a removed job

**State:** mended.

**Found by:** an independent test of an analyst's work.

**How it showed:** `result --batch` exited with 0, and left last night's table under the name of a job that had been removed.

**Cause:** It listed only the jobs that were kept. So did `rerun --batch`.

**Fix:** Both act on the others and then fail, if any of the caller's own jobs has been removed.

**Test:** `a_batch_remembers_whose_removed_jobs_had_no_result_until_it_is_gone_itself` in
`crates/coordinator/src/cluster/tests/shares.rs` covers the count, and the tests of downloads on real processes cover the command.

**Cost:** One more request for each download of a batch.

**Attempt to break it.** It was among [the fixes to requests](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
