# The checkpoints of a deep search hold nothing

**State:** open.

**How it showed.** At 9fc7536: a job of 62,962 supersteps "resumed from 45,000", and took 62,671 more.

**Cause.** Suspected, from reading the code. Such a search goes on as a tail, and checkpoints leave tails out
(`crates/engine/src/paths/round.rs`).

**What was tried.** No fix has been tried yet.

**Test.** `tests/known_issues/test_deep_search_checkpoints_hold_nothing.py`, which is marked as expected to fail.
