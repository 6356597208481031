# Draining most machines at once stopped all writes

**State:** mended. **Found by** an independent test of the operator's tools.

**How it showed.** With etcd, five of eight idle machines were drained at once. They left before the change of voters had their consent, and no write was acknowledged again.

**Cause.** A node was retired as soon as it held no copy.

**Fix.** `Cluster::retire_nodes` is the one place where nodes leave, whether up or down, and it waits until they have no copy, vote or tail.

**Test.** `no_node_leaves_while_it_votes_however_many_are_drained_at_once` in `crates/coordinator/src/cluster/tests/departures.rs`. The simulation checks that no voter has been drained.

**Cost.** A drain also waits for a change of voters. For a node that has only just gone down, that takes up to a failure timeout.

**Attempt to break it.** It was among [the fixes to copies](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
