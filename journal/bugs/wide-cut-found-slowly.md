# A cut between two large racks stops all work for minutes

**State:** mended. **Found by** an independent test of the core.

**How it showed.** Two racks were cut apart, and both reached the leader. A load that takes a second took 108 s with 10 machines in each, 170 s with 24, and 233 s with 48.
Nothing is lost, and later work is quick. Release 2c3c7b0a has it too.

**Cause.** A node probes only the peer that its fault names, so each round of 16 s finds only some of the cuts. The cover of the cuts knows nothing of racks, and work is tried again on a ring that still spans the cut.

**Fix.** The first cut through the ring starts a survey: one end probes every node, and every node probes the other end. That is two probes a node, and one failure timeout.
Those that cannot reach the second end are one side, and those that the first cannot reach are the other. If each has several nodes, the smaller sits out. It needs no labels, and finds a cut that is one way.

| other designs | why not |
|---|---|
| Every pair probes | 90,000 connections among 300 nodes, and a quarter of them again each second until the cut heals |
| Each node probes one of the other rack | It needs labels. The greedy cover may also take its ends from both racks, and the ring then still spans the cut |
| The cover is told of all pairs across the sides | 22,500 pairs for each of 150 choices, every second |

The sides' sizes are frozen when the last cut is found. Otherwise the side that works becomes the smaller one while the links heal, and its passes are stopped.

**Test.** `a_cut_between_two_large_racks_is_found_in_two_rounds` in `crates/coordinator/src/cluster/tests/racks.rs`, `wide_cuts.rs` beside it, and the simulation's
`a_cut_between_two_large_racks_holds_a_batch_up_for_one_survey`, on 32 nodes.

**What is left.** The sides are presumed from two nodes. If either of those fails, the survey is forgotten, and the work meets the cut once more.
