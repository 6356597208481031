# A payment to oneself counts nowhere

**State:** mended. **Found by** reading the manual.

**How it shows.** An account pays itself 5 and another 7. Its `sum(amount)` is 7, where SQL gives 12, and `edges` lacks the row. Only the load's `self_loops` counts it.

**Cause.** `remove_self_loops` in `crates/ingest/src/edges/read.rs` drops such rows as they are read, even with `--edge-columns`.

**Fix.** With edge columns, a self-loop is a link on the diagonal of its shard's own block, and its rows are stored, inherited and merged as any others. `Topology::decode` leaves those links out, so no layout has one. Readers of rows ask for them.
A pass that gives values to a layout's edges hides their rows (`edge_values/loops.rs`), and a frame of `reverse` takes them as facts on both sides of their link. Old blocks have no such link, so the format's version stays. The readers' version keeps `--like` from inheriting them.

| rejected | why |
|---|---|
| a table of self-loops beside the blocks | Every reader, the origins and the merging of segments would need a second path |
| leaving them in the layouts | Every algorithm would need a check in its inner loop |

**Test.** `python/tests/test_self_payments.py` holds sweeps, timelines and neighbourhoods against the reference and DuckDB, on a snapshot with an inherited segment.

**Cost.** A shard's own block is packed again whenever it is laid out, if it has a self-loop, and a node may then cache two numberings of its edges. Neither was measured. Snapshots of earlier releases still lack the rows.

**Attempt to break it.** In an independent test 195 jobs on each of three graphs agreed with the reference. It noted that `--undirected` stores such a payment twice, while an `nx.Graph` stores it once.
