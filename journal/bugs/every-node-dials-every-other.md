# A column's first use connected every node to every other

**State:** mended. **Found by** [a night on 1,000 nodes](../thousand-nodes.md) and an independent test of overload.

**How it showed.** On 1,000 nodes across machines no job ended: one machine had 87,700 connections, and sound nodes were counted as failed.

**Causes.**

- Each node pulled a column's rows from every other, and an export that names string ids asked every holder too.
- A connection carried one call at a time, so a node that was behind was dialled more. Calls now [share one](../one-connection.md#what-has-been-built). That was enough on 300 nodes. On 1,000, no filtered pass got through its first columns in 150 s.
- Each waiting node asked the leader for the whole list of holders again and again. In that run the leader sent 6.4 GB.

**Fix.** Above 256 shards the rows take two hops, through [a grid of relays](../wide-tables.md#relays), so a node calls about 2√N others. [String ids](naming-ids-costs-the-graph.md) go the same way.
A holder keeps a question for up to 4 s when it has no answer yet, where it was asked twice a second. The leader sends a node the holders once, and then only what has changed.

**Test.** `test_a_columns_first_use_does_not_connect_every_node_to_every_other` in `python/tests/test_growth.py`, those in `reshape/grid.rs`, and `a_node_that_asks_again_is_sent_only_the_routes_that_have_changed`.
The simulation and the audit take the relays whenever their routing is `grid`.

**Cost.** The rows cross the network twice, with eight more bytes at most on the first hop. So they still go directly where each pair of shards has 1,024 rows, as 3e9 vertices on 1,200 shards do.
A holder that freezes while it is being waited for is passed over up to 3.5 s later.
