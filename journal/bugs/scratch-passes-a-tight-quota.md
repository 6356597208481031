# A load's scratch files could pass a quota that was near its estimate

**State:** mended.

**How it showed.** By reading, in the mend of [packed files that filled the disks](packed-load-fills-disks-past-quota.md). A load that is estimated at 48 MiB
may hold 192 MiB in scratch files, and four times the size of its input besides, under a `stored_bytes` of 64 MiB. The default quota accepts an estimate
of half of the disks' room, so such a load can fill them until it ends or fails.

**Cause.** A load is accepted if its estimate fits the quota, and the estimate has no part for scratch. Short of memory, a load of string ids needs more
scratch than its estimate, whether its files are packed or not.

**Fix.** One copy of what a load has stored and its scratch files are added up, and held to what the quota leaves, or to the estimate. The default quota follows the room on the
disks, which an earlier attempt's own files have lowered, so a load keeps the room that it began with.

**What was not done.** The first thought was to accept loads by an estimate of their scratch. That depends on the memory that the load will be granted, on the ids' lengths and on
the filter, none of which is known at admission. An estimate that is safe would refuse most loads that fit.

**Test.** `a_load_whose_estimate_is_near_its_quota_keeps_its_scratch_within_it` in `crates/coordinator/src/cluster/tests/quotas.rs` was expected to fail, and now passes. It also checks the sum.

**Cost.** A load that is short of memory and near its quota can fail late, where it used to succeed by passing the quota. Its error names the scratch files.
