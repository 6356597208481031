# A new leader calls a blank node ready

**State:** mended. **Found by** an independent test of the operator's tools.

**How it showed.** The leader changed while a blank node was being rebuilt. Every `/readyz` said 200 with 69 parts on one copy, and replacing the next host lost a snapshot and a result.

**Cause.** While the cluster waits for machines, a node that has its data is ready at once, and a new leader waits for a moment. That a node was blank was known only from its first greeting.

**Fix.** The node's record in the catalogue says that it awaits repair, until a leader has called it ready.

**Test.** `a_change_of_leader_makes_no_blank_node_ready` in `crates/coordinator/src/cluster/tests/certainty.rs`.

**Cost.** Two small writes for each node that returns blank.

**Attempt to break it.** It found [the same loss beside a blank catalogue](blank-host-is-ready-at-once.md).
