# The memory that `estimate` gives does not admit the job

**State:** open.

**How it showed.** At 9fc7536: for `cc` on a random graph `estimate` said 73 MiB, and a cluster with that much refused the job and asked for
91.

**Cause.** Suspected, from reading the code. Message slots come from curves that were fitted to power-law graphs, even when the snapshot is
loaded (`crates/coordinator/src/sizing.rs`).

**What was tried.** No fix has been tried yet.

**Test.** `tests/known_issues/test_estimate_does_not_admit.py`, which is marked as expected to fail.
