# A rerun read another user's result

**State:** mended.

**Found by:** an independent test of access and quotas.

**How it showed:** A user reran a cancelled job that the operator had submitted in her name. It used another user's result, and so
gave her a closed column.

**Cause:** Only a submission checked whose the used jobs are.

**Fix:** `rights::check_uses` refuses such a rerun, and a leader fails any open job that breaks it. Submissions and reruns go
through one `admit`.

**Test:** `a_user_cannot_rerun_a_job_that_uses_anothers_result_and_the_operator_still_can` in
`crates/coordinator/src/cluster/tests/admission.rs`. It was seen to fail before the fix.

**Cost:** Only the operator can rerun such a job.

**Attempt to break it.** It was among [the fixes to requests](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
