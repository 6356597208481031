# One busy pair of accounts takes a node past its memory limit

**State:** open.

**How it showed.** An independent test of memory and progress found it. Payments were loaded with `--edge-columns ts`, and one pair of accounts had 11 million rows.
`temporal_reach` took that pair's node far past `--memory 136MiB`. With as many rows spread evenly, it kept to the limit.

**Cause.** `rows_of` in `crates/algorithms/src/edge_needs.rs` reserves a node its edges times the snapshot's average of rows for an edge. `Filling::finish` in
`crates/layout/src/edges/values.rs` then joins the pair's times without asking for room.

**The fix to try.** Ask for room before the join, and reserve by each shard's own count of rows.

**Test.** `tests/sandboxed/test_busy_pair_passes_memory_limit.py` is expected to fail.
