# A graph with many long string ids loaded under no `--memory`

**State:** mended.

**How it showed.** In the check of the promises (P61), and at `9fc7536` too. A node of 16 GiB refused 3e6 edges between distinct ids of 121 bytes, and said to raise `--memory`, which changed nothing.

**Cause.** A load was never granted more than 1 GiB plus 256 bytes for each row, which was taken to be ample whatever the graph.

**Fix.** A load that finds no room in that estimate is tried once more, as one that may need all of the nodes' memory (`coordinator/src/work/loads.rs`). A user's load still gets at most half.

**Test.** `a_load_that_outgrows_its_estimate_gets_the_nodes_memory_before_it_fails` in `crates/coordinator/src/cluster/tests/early_jobs.rs`, which failed before.

**Cost.** Such a load makes one attempt in vain, and then holds at least half of the memory until it ends. One that fits nowhere fails an attempt later.

**Attempt to break it.** Not yet made.
