# An exchange held more buffers than its limit

**State:** mended.

**How it showed.** `a_flood_is_delivered_within_the_buffer_limit` failed in 3 of 17 runs on a busy host, with 2.89 MB against
2.49.

**Cause.** A bundle left the backlog when it got its credit, but kept its buffer until the socket took it. The windows allow half
the limit of such bundles, and no share counted them. Spare buffers of another size could also stay while new ones passed the
limit.

**Fix.** Such bundles count against the backlog until they are written (`transport/src/mesh/unwritten.rs`), for the sender and for
a relay, and spares are freed before the limit is passed. The bound is unchanged.

**Test.** `bundles_that_wait_for_a_socket_count_against_the_backlog` in `crates/transport/tests/exchange.rs`. Without the fix a
sender held 1,705,808 bytes where 589,824 are allowed.
With the fix its whole file passed 200 times in a row on a busy host, and 200 more at `c63bd89`.

**Cost.** A node stops producing sooner when its sockets are full. Not measured.

**Attempt to break it.** 570 random floods ran over real sockets, with 2 to 10 nodes, direct and grid routing, one to four
exchanges on a pool, limits from 1 byte to 64 MiB, and nodes whose socket threads stopped for up to 150 ms. The failure detector's
timer was put off, so that it could not make up for a lost wake-up. Every batch arrived in order, and none of the floods stuck.
