# One busy pair of accounts takes a node past its memory limit

**State:** mended.

**How it showed.** An independent test of memory and progress found it. Payments were loaded with `--edge-columns ts`, and one pair of accounts had 11 million rows.
`temporal_reach` took that pair's node far past `--memory 136MiB`. With as many rows spread evenly, it kept to the limit.

**Cause.** `rows_of` in `crates/algorithms/src/edge_needs.rs` reserves a node its edges times the snapshot's average of rows for an edge. `Filling::finish` in
`crates/layout/src/edges/values.rs` then joins the pair's times without asking for room.

**Fix.** The times are joined one part at a time, each after asking for room, and each part is freed at once. The timelines and piles of timed `cycles` ask for room
too. A load counts each shard's ends of rows, and a layout's census has each node's sum, by which footprints now go. A job that does not fit by that count is
still tried by the average, since its rows may repeat or be filtered out, and is stopped at the limit if they are not.

**Test.** `tests/sandboxed/test_busy_pair_passes_memory_limit.py`. The reproduction says `held`: the job ends, with a peak of 122 MiB.

**Cost.** One more barrier in a load, and a number for each shard in a snapshot's record. Snapshots from earlier builds have no counts, and go by the average.

**Attempt to break it.** An independent test tried five jobs at the estimated limit, and found nothing.
