# Disks that were full for three seconds failed jobs and loads

**State:** mended.

**How it showed.** Two disks of three were full for 12 s. A job's 8 attempts came 0.3 s apart, and it failed 2.3 s after it was
submitted. [Recovery](../../docs/recovery.md#when-too-much-is-lost) promises 2 to 32 s between them.

**Cause.** A failing disk was left alone only if its fault was excused. A fault that counted against the work, as a full disk's does,
was followed by another attempt at once.

**Fix.** Jobs and loads wait out the rest of any disk without which too few machines are sound, whether its fault counts or not
(`crates/coordinator/src/membership/outages.rs`). In a large cluster each attempt may meet another full disk while others still seem
sound, so a disk's fault within 2 s of the last one that counted does not count. Removals pass no scheduler, and are not held up.

**Test.** In `crates/coordinator/src/cluster/tests/outages.rs`, `jobs_and_loads_outlast_disks_that_are_all_full_for_twenty_seconds` and
`a_job_outlasts_many_disks_that_are_found_full_one_after_another` fail without the fix. The case that showed it now ends with the job done.
`a_full_disk_is_avoided_and_only_full_disks_everywhere_fail_a_job` expected an attempt every second, which was the bug. It now waits for
each, still has the eighth fail the job, and also checks that no earlier one does.

**Cost.** While disks stay full or broken, a load or a pass takes half a minute to fail, and up to four minutes if they have often failed
before. Passes fail one after another, so a night takes that long for each. All say why they wait meanwhile. A job that itself fills the disks
holds up the others for as long.

**Attempt to break it.** The reproductions `full_disk_locks_out_rm`, `full_disk_and_failover_fail_queue` and `one_full_disk_fails_loads` were run
again, and say `held`. The first now stops waiting for its batch before that fails, so it was also run with a longer wait.
On two and three real machines whose disks stayed full, an export and a download went on, a load failed after 35 s, and a job was done 8 s after room was made. A user's loads that
were too large met her quota and delayed nobody. The operator's delayed another user's jobs by up to 62 s, and failed none.
