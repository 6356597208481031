# A download fails while the nodes are still gathering its column

**State:** mended. **Found by** an independent test of size and slowness.

**How it showed.** `result --with` a wide column that nobody has used yet, over links of 2 Mbit/s, fails after 186 s with "no holder of a part answered". All nodes are up, and at work on that part (P44, P45, P62).

**Cause.** A node sends nothing until a shard's whole column is gathered (`crates/node/src/reshape/gather.rs`). The client allows nine tries of 20 s (`crates/client/src/blobs.rs` and `results/resume.rs`). It also soon asks the second holder, which gathers the same column again.

**Fix.** The client [waits while the node says that it is at work](slow-lookup-never-answers.md). It still asks the second holder too, since a node whose disk has just hung would say the same.

Reading showed a second way never to end. Beside a nearly full disk, a snapshot's gathered columns were dropped after five idle seconds, and a long gathering counted as idle. Each slice of the blob then gathered the column again.
They now stay while anybody waits for one.

**Test.** `tests/sandboxed/test_slow_first_column_fails_download.py`, which failed before, and `a_full_disk_keeps_a_shelf_for_as_long_as_somebody_waits_for_its_column`.

The first case then ended, after 1,387 s and 698 MiB between the nodes. Its bytes need about 300 s.

| why it still took so long | second fix |
|---|---|
| A gather asked a second supplier for any answer that took over 1 s | A supplier is late only by the pace of the others |
| Both holders gathered every shard | Once two holders have both worked on a blob for over 20 s, the client asks one at a time for eight times as long |
| The eight shards that are fetched together had the same two holders | They are taken from all over the manifest |
| The manifest names the same holder first for all shards of a pair | The two take turns at columns |

The first two alone, and the first three, did not bring it under 480 s. Those three have tests beside their code.

**Cost.** Beside a full disk those columns stay up to 5 s longer. A download's rows come in another order, which was never promised. While the client asks one holder at a time, one that freezes costs 20 s, and one whose disk hangs costs that disk's deadline.

**Attempt to break it.** None yet.
