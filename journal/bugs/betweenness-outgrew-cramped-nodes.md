# Betweenness no longer fitted the smallest nodes that had run it

**State:** mended. **Found by** fresh seeds of the simulation: `phantom-simulation --cramped --replay 3100190`, and 3 of the 150 from 3200000.

**How it showed.** A betweenness job failed: "the job does not fit". The scenario gives each node 1 MiB and some bytes for each of 1,000 vertices, and two nodes with the fewest, 110, must run any job.

**Cause.** Since rounds have up to 64 sources, a node's store had at least 64 KiB, at any width. Beyond the mebibyte one lane then needed 145 KB on each of two nodes, and 114 KB on six.
Most seeds have a larger node, to which the job was moved, so none of the test's seeds showed it.

**Wrong guess.** That the scenario was out of date, and that its two largest nodes should get more. That would have changed a fault test's limits to suit a regression.

**Fix.** The least store is 4 KiB for each lane, so a pass that is narrowed gives most of it up. Sixteen lanes have what they had. A round of one lane is never refused its levels.

**Test.** `betweenness_runs_where_every_node_has_little_memory` in `testing/simulation/tests/simulation/seeds.rs`.

**Left.** Such a refusal gives the figure for the last nodes that were tried, which may be one. That for the whole ring would be smaller, and of more use.
