# Hubs and many threads took a pass beyond its footprint

**State:** mended.

**How it showed.** Every algorithm was measured against its footprint by the kernel's count. A node with a hub's in-edges held far more than was reserved, and 32 threads of `triangles` took a node past its limit.

**Cause.** A table has an entry for each end of an edge, and was reserved for twice the edges that *leave* a node's masters. `communities` copied a hub's row to sort it. A thread's task could have any number of
senders, and no share of the memory had the threads' buffers.

**Fix.** The census counts the ends of edges on both sides. A row is sorted in place. A task's senders take at most 128 KiB, and a pass or a layout uses one thread for each 2 MiB of the node's slack.

**Test.** `crates/algorithms/tests/footprints.rs` runs every algorithm on five shapes of graph, from its start and from a checkpoint, and has `a_table_is_reserved_for_the_edges_that_arrive_at_a_hub`.
`tests/cluster/estimate.rs`, `the_limit_for_a_snapshot_runs_its_job_without_hubs_and_with_many_threads`, has the threads.

**Cost.** A node with a small limit leaves threads idle: it uses four, and one more for each 32 MiB. A census has one more field.

**Attempt to break it.** With tasks as small as one sender, the answers of `communities`, `triangles`, `cycles` and `scc` on random graphs equalled the reference. In their estimated limits, every algorithm ran on a star whose
1.5 million edges arrive at one vertex, and beside four hubs. Many threads still [swelled a layout](empty-rows-swell-layout.md), for another reason.
