# Removed snapshots escape the quota

**State:** open.

**How it showed.** At 9fc7536: a user loaded, ran an empty job and removed the snapshot, again and again. The disks held several times the
quota while `quota list` showed nothing used.

**Cause.** Suspected, from reading the code. A removed snapshot keeps its ids for its results, and those are not counted
(`crates/coordinator/src/queries/users.rs`).

**What was tried.** No fix has been tried yet.

**Test.** `tests/known_issues/test_removed_snapshots_escape_quota.py`, which is marked as expected to fail.
