# A job that runs alone shuts out all others

**State:** open.

**How it showed.** At 9fc7536: one node crashed twice under a long job. Another user's job of under a second then waited for as long as the
long one ran.

**Cause.** Suspected, from reading the code. Jobs wait for one that "runs alone" with no reservation, so no time slice applies
(`crates/coordinator/src/scheduler/passes.rs`, `crates/coordinator/src/membership/crashes.rs`).

**What was tried.** No fix has been tried yet.

**Test.** `tests/known_issues/test_suspect_job_blocks_all.py`, which is marked as expected to fail.
