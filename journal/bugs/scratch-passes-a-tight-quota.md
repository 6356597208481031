# A load's scratch files may pass a quota that is near its estimate

**State:** open.

**How it showed.** By reading, in the mend of [packed files that filled the disks](packed-load-fills-disks-past-quota.md). A load that is estimated at 48 MiB
may hold 192 MiB in scratch files, and four times the size of its input besides, under a `stored_bytes` of 64 MiB. The default quota accepts an estimate
of half of the disks' room, so such a load can fill them until it ends or fails.

**Cause.** A load is accepted if its estimate fits the quota, and the estimate has no part for scratch. Short of memory, a load of string ids needs more
scratch than its estimate, whether its files are packed or not.

**What was tried.** Scratch is held to the quota wherever the quota is over four times the estimate and the files. To hold it there always would fail, late, ordinary loads that
were accepted and that store less than the quota. A mend needs an estimate of scratch by which to accept loads, and that has not been tried.

**Test.** `a_load_whose_estimate_is_near_its_quota_keeps_its_scratch_within_it` in `crates/coordinator/src/cluster/tests/quotas.rs` is expected to fail.
