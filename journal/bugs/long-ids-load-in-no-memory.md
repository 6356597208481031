# A graph with many long string ids loaded under no `--memory`

**State:** mended.

**How it showed.** In the check of the promises (P61), and at `9fc7536` too. A node of 16 GiB refused 3e6 edges between distinct ids of 121 bytes, and said to raise `--memory`, which changed nothing.

**Cause.** A load was never granted more than 1 GiB plus 256 bytes for each row, which was taken to be ample whatever the graph.

**Fix.** A load that finds no room in that estimate is tried once more, as one that may need all of the nodes' memory (`coordinator/src/work/loads.rs`). A user's load still gets at most half.

**Test.** `a_load_that_outgrows_its_estimate_gets_the_nodes_memory_before_it_fails` in `crates/coordinator/src/cluster/tests/early_jobs.rs`, which failed before.

**Cost.** Such a load makes one attempt in vain, and then holds at least half of the memory until it ends. One that fits nowhere fails an attempt later.

**Attempt to break it.** Nothing broke, on a release build with one real node. The file that first showed the bug loads in 16 GiB, with a peak of 1.3 GiB, and so do three with ids of 501 to 12,001 bytes. The rest used 3e4 edges between ids of 12,000 bytes.

- It loaded in 2,600 MiB, 4 GiB and 8 GiB, also when the leader or the node was killed during the second attempt. The four snapshots whose ids were read back had those of the file.
- In 1,400 and 1,800 MiB it failed after one more attempt, in 2 s, and said to raise `--memory`, which now helps. Beside an endless job it failed after two more attempts and 33 s, and the job went on.
- A user's load was refused in 2,600 MiB, of which it gets half, and loaded in 8 GiB while other jobs ended at once. The refusal does not mention the half.
- No node passed 40% of its `--memory`.
- The cost is more than half for the operator's load, whose second attempt takes all the memory that is free. On a node of 8 GiB, of which it used 0.8, a tiny job waited 6.5 s for memory, until the load ended.

Not tried: several nodes, and a load that is long enough for a waiting job to claim its turn.
