# An export waits for ever behind endless jobs

**State:** open.

**How it showed.** At 9fc7536: one user's endless jobs filled the memory. An export of under a second never started, while a job that was
submitted after it ended.

**Cause.** Suspected, from reading the code. An export holds no reservation, so no pass is suspended for it
(`crates/coordinator/src/scheduler/exports.rs`).

**What was tried.** No fix has been tried yet.

**Test.** `tests/known_issues/test_export_waits_behind_endless_jobs.py`, which is marked as expected to fail.
