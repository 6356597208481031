# Crashes cost a shared pass its checkpoint

**State:** open.

**How it showed.** At 9fc7536: nodes crashed eight times under a pass of two jobs. Both started from superstep 0, although their checkpoint
was sound.

**Cause.** Suspected, from reading the code. The pass is taken apart to find the job at fault, and its checkpoint is deleted
(`crates/coordinator/src/scheduler/passes.rs`). `cluster/faults.rs` seems to drop it too, whoever overran the memory.

**What was tried.** No fix has been tried yet.

**Test.** `tests/known_issues/test_crashes_cost_shared_checkpoint.py`, which is marked as expected to fail.
