# A column's first use connects every node to every other

**State:** open. **Found by** [a night on 1,000 nodes](../thousand-nodes.md) and an independent test of overload.

**How it shows.** On 1,000 nodes across machines no job ended: one machine had 87,700 connections, and sound nodes were counted as failed.

**Causes.**

- Each node pulls a column's rows from every other (`crates/node/src/reshape/pull.rs`), and does not use the grid of the supersteps. An export that names string ids asks every holder too.
- A connection carried one call at a time, so a node that was behind was dialled more. Calls now [share one](../one-connection.md#what-has-been-built).

**What has been mended.** A node now has one pull at a time for each holder. On 16 to 48 nodes a first filter dials each pair 0.9 times, where it took 6 to 13, and an export of string ids 1.0 times, where it took 4 to 6.
On 56 nodes of one host no node was blamed. [Probes and hedges](lateness-adds-handshakes.md) dial less too. The night on 300 nodes across machines, whose first filter restarted its passes, has not been run since.

**The fix to try.** Share one connection among the calls to a peer, and send all-to-all work as rounds on the mesh.

**Test.** `test_a_columns_first_use_does_not_connect_every_node_to_every_other` in `python/tests/test_growth.py` and `calls_that_overlap_share_a_connection` in `crates/transport/src/server.rs` are expected to fail.
