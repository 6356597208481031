# One user's failed jobs filled the catalogue

**State:** mended.

**How it showed.** A batch of 10,000 jobs named an unknown column of a wide snapshot. Each reason listed the columns, so 80 MB were kept for 0.5 MB of `job_bytes`, and
another user's job was refused for want of room (P50, P56).

**Cause.** Reasons counted against no quota, and arise after a batch has been accepted.

**Fix.** They count towards `job_bytes`. A user who has no room for one there, or in the store, keeps only its first 256 bytes.

**Test.** `the_reasons_why_a_users_jobs_fail_count_and_do_not_fill_the_catalogue` in `crates/coordinator/src/cluster/tests/quotas.rs`, which failed before.

**Cost.** Such a user is told less.

**Attempt to break it.** With the fix undone, the test fails. On an etcd of 128 MiB the batch now keeps 22 MB, its user's next one is refused, and the other
user's job runs. An ordinary user's reason was kept whole, even on a disk of 24 MiB. The user's count was the same
after `rerun` and under a new leader, and 0 after `rm`.
