# One request for groups blocks a snapshot

**State:** open.

**How it showed.** At 9fc7536: long jobs left no room to form a group, and one user submitted a job with `--groups 3`. Another user's small
job, which had run beside the long ones before, no longer started.

**Cause.** Suspected, from reading the code. The oldest waiting job decides how the snapshot is divided, and nothing is backfilled around it
(`crates/coordinator/src/scheduler/dispatch.rs`, `mod.rs`).

**What was tried.** No fix has been tried yet.

**Test.** `tests/known_issues/test_groups_request_blocks_snapshot.py`, which is marked as expected to fail.
