# A stranger's health checks slowed every job

**State:** mended.

**How it showed.** At 9fc7536: pipelined `GET /healthz` on 1,000 connections to one node, with no token, made a PageRank 55 times slower.

**Cause.** HTTP was served on the thread that carries the supersteps' messages, so each message waited for a turn of every connection.

**Fix.** A node's HTTP port has a thread of its own (`serve_apart` in `crates/server/src/listen.rs`). That holds for any request, with a token or
without. All that still reaches the other thread is the reading of blobs, at most six at a time.

**Test.** `tests/cluster/threads.rs`, `a_strangers_requests_take_no_time_from_the_thread_that_carries_supersteps`, which counts processor time and not
seconds. Without the fix that thread had nearly all of it. The reproduction says `held`: 0.5 s without the flood and 1.0 s with it, on a busy host.

**Cost.** To stay within 3T + 8 threads, a node polls T + 2 drivers at once instead of T + 3. A flood can still keep one core busy.

**Attempt to break it.** Floods of TLS handshakes and of requests for blobs on a node's HTTP port hardly slowed a job, and nor did health checks on the coordinator's. Two others did, and are
mended: [handshakes on a node's other port](handshakes-slow-supersteps.md) and [wrong tokens](wrong-tokens-hold-the-lock.md). No flood evicted a node or deposed a leader.
