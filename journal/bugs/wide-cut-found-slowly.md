# A cut between two large racks stops all work for minutes

**State:** open; no fix has been tried. **Found by** an independent test of the core.

**How it showed.** Two racks were cut apart, and both reached the leader. A load that takes a second took 108 s with 10 machines in each, 170 s with 24, and 233 s with 48.
Nothing is lost, and later work is quick. Release 2c3c7b0a has it too.

**Cause.** A node probes only the peer that its fault names, so each round of 16 s finds only some of the cuts. The cover of the cuts knows nothing of racks, and work is tried again on a ring that still spans the cut.

**Fix.** None. Once a cut is found, the leader could have the rest of the ring probe across it, as it has spot nodes do.

**Test.** `a_cut_between_two_large_racks_is_found_in_two_rounds` in `crates/coordinator/src/cluster/tests/racks.rs`, which is expected to fail.
