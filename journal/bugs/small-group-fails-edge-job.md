# A job failed for a limit that only its group had reached

**State:** mended. **Found by** an independent reading of the limits that are near at the full size.

**How it showed.** In the state machine only. A node cannot number 2^32 edges for a job that reads edge columns. If a member of a small group said so, the job failed with "add nodes", although the ring had enough.

**Cause.** That refusal made groups larger when it came from a layout, and not when it came from a pass (`crates/coordinator/src/cluster/faults.rs`).

**Fix.** It does so for both. The other near limits were read, and none wraps: 2^32 names for `leiden` and `triangles` and 2 GiB of text in a written batch are errors, and a graph that is
too large for placement is placed by hash. The narrowing casts in relays, timed cycles, row totals, carried rows and joins are bounded by a layout's or a shard's limits, or are checked.

**Test.** `a_job_with_more_edges_than_a_groups_nodes_can_number_runs_on_the_whole_ring` in `crates/coordinator/src/cluster/tests/misfits.rs`.

**Cost.** None.

**Attempt to break it.** None yet.
