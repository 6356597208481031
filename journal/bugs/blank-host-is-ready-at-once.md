# A node that is replaced together with the catalogue is ready at once

**State:** mended. **Found by** an independent attempt to break the fixes to readiness.

**How it showed.** The host of the embedded catalogue was replaced. Its blank node was ready within 0.4 s, with 67 parts on one copy, and replacing the next host lost them.

**Cause.** A blank catalogue knows no node, so it took this one for a node that has its data in a cluster that waits for machines.

**Fix.** No node is called ready while the catalogue may have taken the place of a lost one.

**Test.** `a_node_that_is_blank_beside_a_blank_catalogue_is_ready_only_if_no_older_one_calls` in `crates/coordinator/src/cluster/tests/lost_catalogue.rs`. It was written with the fix, and has not been seen to fail. The reproduction failed before it and holds now.

**Cost.** The first node of a new cluster is ready up to 9 s later.

**Attempt to break it.** None yet.
