# A blank node is ready while the holder of what it lacks is away

**State:** mended. **Found by** an independent test of the operator's tools.

**How it showed.** A node paused past the failure timeout while its blank partner was being rebuilt. When it went on, all nodes were ready, with 30 parts on one copy.

**Cause.** Readiness passed over shards with no holder up, as if they were lost.

**Fix.** A node that has come back blank waits for them for as long as jobs would.

**Test.** `a_blank_node_is_not_ready_while_the_holder_of_what_it_lacks_is_away` in `crates/coordinator/src/cluster/tests/certainty.rs`.

**Cost.** A blank node that starts while both holders of something are down is not ready until one returns or both are given up.

**Attempt to break it.** It found that the first fix [held up nodes that have their data](rolling-start-never-ready.md).
