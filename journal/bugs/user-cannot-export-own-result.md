# A user could not export her result from a shared batch

**State:** mended.

**Found by:** an independent test of access and quotas.

**How it showed:** `export`, `cancel --batch` and `rerun --batch` failed with "another user's" if the batch had anyone else's job.

**Cause:** `GET /v1/batches/{id}` refused a batch unless all its jobs were the caller's.

**Fix:** It answers with the caller's share. The report of a shared batch is still only the operator's.

**Test:** `a_batch_remembers_whose_removed_jobs_had_no_result_until_it_is_gone_itself` in
`crates/coordinator/src/cluster/tests/shares.rs`. It was written with the fix, and was not seen to fail without it.

**Cost:** None.

**Attempt to break it.** It was among [the fixes to requests](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
