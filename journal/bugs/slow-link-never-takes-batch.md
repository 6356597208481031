# A large batch is never taken over a slow link

**State:** open. **Found by** an independent test of size and slowness.

**How it shows.** A batch of 17 MB at a steady 4 Mbit/s is broken off every 27 s. After two minutes the client says "no leader answered", though the leader is well (P62, P101).

**Cause.** `Coordinators::send` in `crates/client/src/leader.rs` allows 12 s and a second for each MiB, however steadily the request leaves. The server asks for only 256 KiB/s.

**The fix to try.** Start the clock for the answer when the body has left, and limit only silence before that.

**Test.** `tests/sandboxed/test_slow_link_never_takes_batch.py`, which is expected to fail. It stops once the link has carried twice the batch.
