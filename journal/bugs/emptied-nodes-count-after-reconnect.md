# Emptied nodes counted as witnesses when they called again

**State:** mended. **Found by** an independent attempt to break the fixes.

**How it showed.** [The same leak](emptied-drained-nodes-fill-the-census.md), after one restart of those nodes or of the coordinator.

**Cause.** A blank node learns the cluster's id from its first welcome, and that was what told it apart.

**Fix.** Only a node that has a stamp counts. A leader gives none before it has proved its catalogue.

**Test.** `a_node_that_has_been_drained_and_emptied_since_stands_in_for_none` in `crates/coordinator/src/cluster/tests/restores.rs`.

**Cost.** None.

**Attempt to break it.** None yet.
