# A full disk and a change of leader fail the queue

**State:** open.

**How it showed.** At 9fc7536: while one disk of three was full, a new leader failed the queued jobs of a user who had a result, as over a
`stored_bytes` quota of 0.

**Cause.** Suspected, from reading the code. The default quota is the room on the disks, which is extrapolated from the first heartbeats,
and those may be the full disk's alone (`crates/coordinator/src/membership/roster.rs`, `crates/coordinator/src/tables/quotas.rs`).

**What was tried.** No fix has been tried yet.

**Test.** `tests/known_issues/test_full_disk_and_failover_fail_queue.py`, which is marked as expected to fail.
