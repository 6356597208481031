# Drained nodes that were restarted took copies again

**State:** mended. **Found by** an independent test of the operator's tools.

**How it showed.** Four of eight nodes were drained, restarted as Kubernetes does, and then removed, as the manual said. The snapshot and its result were lost.

**Cause.** A node left by having its record deleted, so it joined again as a new one.

**Fix.** The record stays, and says that the node was drained. With its old folder it is told to exit. `up` leaves it out, and Ray does not restart it.

**Test.** `a_drained_node_joins_again_only_with_a_blank_folder` in `crates/coordinator/src/cluster/tests/departures.rs`, and `tests/cluster/drains.rs`. The simulation's `--operator` scenario checks it on the disks.

**Cost.** A new field in a node's record, for the last 4,096 that have left. A drained node's folder must be emptied to bring it back.

**Attempt to break it.** It was among [the fixes to copies](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
