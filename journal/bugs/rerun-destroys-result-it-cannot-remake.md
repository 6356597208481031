# A rerun deleted a result that it could not make again

**State:** mended.

**Found by:** an independent test of copies and outages.

**How it showed:** Two partners were away with their disks intact. After the advised `load` and `rerun`, the job failed because a
result that it used had been removed, and the returning machines deleted its output.

**Cause:** A rerun deleted the job and its output before the new run began. Any rerun that then failed or was cancelled lost the
result.

**Fix:** The job's record keeps its former self, with its output, ids and report, until the write that commits the new result. A
rerun that ends otherwise makes the job `done` again, and `error` says why while the result is away.

**Test:** `a_rerun_that_gives_no_result_leaves_the_job_its_former_one` and the two after it in
`crates/coordinator/src/cluster/tests/away.rs`. All were seen to fail before the fix.

**Cost:** Two fields in a job's record. The former result counts in its user's quotas during the rerun, and cannot be read until
that ends or is cancelled.

**Attempt to break it.** It was among [the fixes to requests](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
