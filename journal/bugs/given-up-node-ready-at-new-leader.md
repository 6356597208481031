# The blank replacement of a node that was given up was ready too soon

**State:** mended. **Found by** an independent test of the operator's tools.

**How it showed.** The leader changed during the rebuild. The blank node's `/readyz` said 200 with 49 parts on one copy, and replacing the next host lost a snapshot (P12, P16).

**Cause.** Only a blank node with the name of a listed one [awaited repair](new-leader-calls-blank-node-ready.md). Any other was ready whenever the cluster waited for machines, as a new leader does for a moment.

**Fix.** Once a cluster has been used, every blank node awaits repair, whatever its name.

**Test.** `a_change_of_leader_makes_no_heir_of_a_node_that_was_given_up_ready` in `crates/coordinator/src/cluster/tests/certainty.rs`.

**Cost.** A machine that is added while the cluster waits for others is not ready until that wait has ended.

**Attempt to break it.** It found [the same loss after the catalogue was given back](blank-node-ready-after-catalogue-returns.md), which is mended.
