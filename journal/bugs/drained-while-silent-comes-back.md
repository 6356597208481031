# A node that was drained while it was silent came back by itself

**State:** mended. **Found by** an independent test of the operator's tools.

**How it showed.** Three paused machines were drained. They woke, took copies, and were switched off as `drain --wait` had allowed. Results were lost.

**Cause.** That of [the restarted nodes](shrinking-the-chart-loses-results.md). These never heard the order to exit.

**Fix.** The same: the catalogue remembers the drain, and the node is told at its next greeting.

**Test.** `a_drained_node_joins_again_only_with_a_blank_folder` in `crates/coordinator/src/cluster/tests/departures.rs`, whose node ignores that order.

**Cost.** None beyond that fix.

**Attempt to break it.** An independent test of the operator's tools tried nodes that wake while the coordinator's disk is lost, and found nothing.
