# One dead machine and one cut link strand a last copy

**State:** open.

**How it showed.** At 9fc7536: of five machines one was dead, and one could not call another. Jobs waited and nothing was repaired, although
four machines were running and held every shard.

**Cause.** Suspected, from reading the code. The end of the cut that sits out is chosen with no regard to what it holds, and nobody may then
read from it (`crates/coordinator/src/membership/cuts.rs`, `roster.rs`).

**What was tried.** No fix has been tried yet.

**Test.** `tests/known_issues/test_cut_strands_last_copy.py`, which is marked as expected to fail.
