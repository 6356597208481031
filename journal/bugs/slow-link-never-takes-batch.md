# A large batch is never taken over a slow link

**State:** mended. **Found by** an independent test of size and slowness.

**How it showed.** A batch of 17 MB at a steady 4 Mbit/s is broken off every 27 s. After two minutes the client says "no leader answered", though the leader is well (P62, P101).

**Cause.** `Coordinators::send` in `crates/client/src/leader.rs` allows 12 s and a second for each MiB, however steadily the request leaves. The server asks for only 256 KiB/s.

**Fix.** The client [waits while the server says that the body is arriving](slow-lookup-never-answers.md). The server had a deadline for the whole body too. It now asks of a body what it asks of a reader: 16 KiB a second, with 10 s to spare.

**Test.** `tests/sandboxed/test_slow_link_never_takes_batch.py`, which now slows only the client's link, since a leader also sends a batch to the keepers of its catalogue. Also `a_slow_body_is_taken_however_long_that_takes_but_a_trickle_is_not`.

With all of a cluster's traffic on one link of 4 Mbit/s, the first case now ends after 361 s.

**Cost.** A user can hold their share of the memory for uploads sixteen times as long. A body that stops is given up sooner.

**Attempt to break it.** None yet.
