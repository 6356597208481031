# A kept job could cost the leader 28 KiB, and not the documented 3.5

**State:** mended.

**How it showed.** A long job that had run alone took eight times what `docs/limits.md` said, and no quota saw it.

**Cause.** The timelines of its pass and its batch are kept with it, and counted against nobody.

**Fix.** Each timeline counts against the `job_bytes` of every user who keeps a job that it tells of (`tables/timelines.rs`).

**Test.** `crates/coordinator/src/cluster/tests/quotas.rs`, `the_timelines_that_jobs_keep_count_against_their_user_until_the_last_is_removed`. Without the charge for
passes, 1,382 bytes were counted for 98,966.

**Cost.** A user who keeps many long jobs reaches `job_bytes` sooner. Such a job costs as much as before.

**Attempt to break it.** The charge stays the same through a change of leader, and returns to zero with the last job, also for twins that share a pass. Under a fuzzer's random
removals, reruns and changes of leader the leader never released a charge that it had not made. The leader's resident memory was not measured again.
