# A large batch is never taken over a slow link

**State:** mended. **Found by** an independent test of size and slowness.

**How it showed.** A batch of 17 MB at a steady 4 Mbit/s is broken off every 27 s. After two minutes the client says "no leader answered", though the leader is well (P62, P101).

**Cause.** `Coordinators::send` in `crates/client/src/leader.rs` allows 12 s and a second for each MiB, however steadily the request leaves. The server asks for only 256 KiB/s.

**Fix.** The client [waits while the server says that the body is arriving](slow-lookup-never-answers.md). The server had a deadline for the whole body too. It now asks of a body what it asks of a reader: 16 KiB a second, with 10 s to spare.

**Test.** `tests/sandboxed/test_slow_link_never_takes_batch.py`, which now slows only the client's link, since a leader also sends a batch to the keepers of its catalogue. Also `a_slow_body_is_taken_however_long_that_takes_but_a_trickle_is_not`.

With all of a cluster's traffic on one link of 4 Mbit/s, the first case then took 361 s. Its bytes need about 105 s: once to the leader, and once to each of two keepers.

**Why it still took so long.** A keeper counted for a write only once it had caught up with every later one. The batch's own passes kept adding to those, since a job's record is written again as it starts and ends. Their orders took the same connections.

**Second fix.** A keeper counts for a write as soon as it has all of that (`Keeper::goal`). After a client's write of 4 MiB or more, no new work starts until that is acknowledged (`Cluster::awaits_large_write`).
The tests are `a_keeper_that_never_catches_up_counts_for_a_write_once_it_has_all_of_that` and `a_large_batch_starts_only_once_it_is_acknowledged_and_a_small_one_at_once`.

**Cost.** A user can hold their share of the memory for uploads sixteen times as long. A body that stops is given up sooner. Everybody's new work waits while a large batch goes to the keepers. Work that is running goes on.

**Attempt to break it.** None yet.
