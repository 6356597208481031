# Machines with builds of their own lose checkpoints

**State:** open.

**How it showed.** At 9fc7536: three nodes ran binaries that differed in their build id alone. When one was killed, a job with a checkpoint
started from superstep 0.

**Cause.** Suspected, from reading the code. A part of a checkpoint is restored only under the linker's build id of its writer
(`crates/node/src/pass/parts.rs`).

**What was tried.** No fix has been tried yet.

**Test.** `tests/known_issues/test_own_builds_lose_checkpoints.py`, which is marked as expected to fail.
