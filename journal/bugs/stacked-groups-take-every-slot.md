# Passes on many groups take every slot

**State:** open.

**How it showed.** At 9fc7536: on 32 nodes one user stacked endless passes in 1, 2, 4 and up to 32 groups. Another user's job of under a
second never started.

**Cause.** Suspected, from reading the code. A pass over a larger group counts only in part against a smaller one, so one user reaches the
twelve passes that a node allows (`crates/coordinator/src/scheduler/slots.rs`).

**What was tried.** No fix has been tried yet.

**Test.** `tests/known_issues/test_stacked_groups_take_every_slot.py`, which is marked as expected to fail.
