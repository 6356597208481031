# The timelines of kept jobs counted against no quota

**State:** mended.

**How it showed.** A long job that had run alone cost the leader eight times the 3.5 KiB that was documented, for as long as it was kept, and no quota saw it.

**Cause.** `job_bytes` counted a job's own record, and not the timelines of its pass and its batch, which are kept for its sake. A record's bytes also kept the room that they had had to grow in.

**Fix.** A timeline counts once against each user who keeps a job that it tells of (`crates/coordinator/src/tables/timelines.rs`), and a record is cut to its length.

**Test.** `crates/coordinator/src/cluster/tests/quotas.rs`, `the_timelines_that_jobs_keep_count_against_their_user_until_the_last_is_removed`, with a change of leader.

**Cost.** Users reach `job_bytes` sooner, by up to 10 KiB a pass, and those who keep many long jobs may be over it after an upgrade. Nothing stored has changed.

**Attempt to break it.** Nothing was found. Some hundreds of random histories of the leader's state machine, with split jobs, removals, reruns and new leaders, never released a timeline
that had not been counted, which would panic. The leader's real memory was not measured again.
