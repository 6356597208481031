# A failure during a drain stops a cluster of three

**State:** open.

**How it showed.** At 9fc7536: one of three machines died while another was being drained. Two sound machines were up, yet no job ran and no
copy was rebuilt. No command calls the drain off.

**Cause.** Suspected, from reading the code. A draining node is never taken back into the ring, as a slow one is when too few are left
(`crates/coordinator/src/membership/mod.rs`).

**What was tried.** No fix has been tried yet.

**Test.** `tests/known_issues/test_failure_during_drain_stops_cluster.py`, which is marked as expected to fail.
