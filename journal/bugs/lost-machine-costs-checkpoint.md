# A lost machine costs jobs their checkpoint

**State:** open.

**How it showed.** At 9fc7536: one machine of three was killed. Jobs with a committed checkpoint waited 64 s and started from superstep 0,
although they fit the two that were left.

**Cause.** Suspected, from reading the code. A checkpoint resumes only at its full width (`crates/coordinator/src/scheduler/passes.rs`).

**What was tried.** No fix has been tried yet.

**Test.** `tests/known_issues/test_lost_machine_costs_checkpoint.py`, which is marked as expected to fail.
