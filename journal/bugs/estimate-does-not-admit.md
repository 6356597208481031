# The memory that `estimate` gives did not admit the job

**State:** mended.

**How it showed.** At 9fc7536: for `cc` on a random graph `estimate` said 73 MiB, and a cluster with that much refused the job and asked for
91.

**Cause.** Message slots came from curves that were fitted to power-law graphs, even when the snapshot was loaded (`crates/coordinator/src/sizing.rs`).
Nor did it allow for the string ids that a node reads to find a job's sources.

**Fix.** A load records its layout's census, and a later layout on the same ring deals the shards out as the load did. `estimate` puts that census through the
sums that admit work. For other nodes, an older snapshot or bare counts it gives a bound for any shape of graph (`crates/layout/src/estimate.rs`), and the curves' figure beside it.

**Test.** `crates/coordinator/src/cluster/tests/estimates.rs` has admission, and `crates/layout/tests/bounds.rs` holds real layouts of eight shapes against the bound.
`tests/cluster/estimate.rs` runs jobs on real nodes in the estimated limit. The reproduction says `held`.

**Cost.** The bound is up to three times what a graph turns out to need. A snapshot's record has three more fields, which older records may lack.

**Attempt to break it.** Every algorithm was run in exactly its estimated limit, after a restart, on nine shapes of graph with 1 to 6 nodes, 1 to 16 threads, all four kinds of mirroring and three kinds
of id. None was refused, and no bound was below its snapshot's figure. Two kinds of job were admitted and then stopped at the limit: those whose layout had
[many rows with nothing in them](empty-rows-swell-layout.md), and those with [a filter on a wide column](wide-filter-passes-memory.md). Both are mended.
