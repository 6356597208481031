# A download fails while the nodes are still gathering its column

**State:** open. **Found by** an independent test of size and slowness.

**How it shows.** `result --with` a wide column that nobody has used yet, over links of 2 Mbit/s, fails after 186 s with "no holder of a part answered". All nodes are up, and at work on that part (P44, P45, P62).

**Cause.** A node sends nothing until a shard's whole column is gathered (`crates/node/src/reshape/gather.rs`). The client allows nine tries of 20 s (`crates/client/src/blobs.rs` and `results/resume.rs`). It also soon asks the second holder, which gathers the same column again.

**The fix to try.** Answer "still at work", have the client wait on that, and ask no other holder meanwhile.

**Test.** `tests/sandboxed/test_slow_first_column_fails_download.py`, which is expected to fail. The error comes too late for a sandbox, so the test counts the unanswered calls that the client gives up on the way to it.
