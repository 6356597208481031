# Resumed betweenness passes the memory limit

**State:** open.

**How it showed.** At 9fc7536: a pass that ran in two thirds of the limit passed the limit when it resumed after a restart of the leader.

**Cause.** Suspected, from reading the code. Resuming lists and sorts the members of all levels, which the footprint does not count
(`crates/engine/src/paths/persist.rs`).

**What was tried.** No fix has been tried yet.

**Test.** `tests/known_issues/test_resumed_betweenness_passes_memory.py`, which is marked as expected to fail.
