# Another program's out-of-memory kill is blamed on a job

**State:** open.

**How it showed.** At 9fc7536: the kernel's count of out-of-memory kills rose by one, for no process of Phantom's. Three nodes were then
restarted in turn, and the running job failed for having crashed them.

**Cause.** Suspected, from reading the code. The count is the whole host's, and is compared with what it was when the node started
(`src/daemon/crash_record.rs`).

**What was tried.** No fix has been tried yet.

**Test.** `tests/known_issues/test_others_oom_blames_job.py`, which is marked as expected to fail.
