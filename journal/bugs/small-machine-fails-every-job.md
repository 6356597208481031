# A small machine that joins makes jobs fail for memory

**State:** open.

**How it showed.** An independent test of memory and progress found it. Three machines of 256 MiB ran a batch. After one of 64 MiB had joined, the same jobs failed at
once with "raise --memory or add nodes".

**Cause.** `limit` and `budget` in `crates/coordinator/src/runs/memory.rs` take the smallest `--memory` for all nodes. Shards are dealt evenly, and the scheduler tries no
group that leaves a node out.

**The fix to try.** Before refusing a job, try the groups without the smallest nodes.

**Test.** `tests/sandboxed/test_small_machine_fails_every_job.py` is expected to fail.
