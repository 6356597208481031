# After a restore, nodes that had been drained and had rejoined were turned away

**State:** mended before any release had it. **Found by** an independent attempt to break the fixes for copies.

**How it showed.** A backup was taken while two machines were drained. They came back blank and took copies. After a restore they were called drained, and told to empty their folders.

**Cause.** [A drain was remembered](shrinking-the-chart-loses-results.md) by the node's name alone.

**Fix.** The record also has the catalogue's stamp at that time. A folder with a later stamp has been in the cluster since, and is let in.

**Test.** `a_node_that_has_rejoined_since_its_drain_is_let_in_by_a_catalogue_that_does_not_know_that` in `crates/coordinator/src/cluster/tests/departures.rs`.

**Cost.** A new field in a node's record.

**Attempt to break it.** An independent test of the operator's tools found [restore-brings-drained-nodes-back](restore-brings-drained-nodes-back.md) and [restored-catalogue-calls-holders-drained](restored-catalogue-calls-holders-drained.md).
