# Removing its failed jobs made a night good

**State:** mended.

**Found by:** an independent test of the operator's tools.

**How it showed:** Nine jobs of ten failed and were removed. The metrics then showed a good night, which silenced the alert.

**Cause:** A batch's summary counted only the jobs that were kept.

**Fix:** A batch remembers, for each user, how many removed jobs had a result and how many had none. Jobs that earlier releases
removed are not held against a night.

**Test:** `a_batch_remembers_whose_removed_jobs_had_no_result_until_it_is_gone_itself` in
`crates/coordinator/src/cluster/tests/shares.rs`. It was written with the fix, and was not seen to fail without it.

**Cost:** A new table in the catalogue, and one small record in the write of each removal.

**Attempt to break it.** It was among [the fixes to requests](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
