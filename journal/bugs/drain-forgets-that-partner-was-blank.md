# A drain released the last holder of data that was kept for a newer backup

**State:** mended. **Found by** an independent test of the operator's tools.

**How it showed.** After a restore, one holder of a later result was down and the other came back blank. Once that one had been restarted, `drain` released the first, and the newer backup found its result lost.

**Cause.** A node that the leader had never heard counted as spare unless a second machine was seen to be missing. A disk that was wiped earlier, or has rotted, is not seen.

**Fix.** While the catalogue may not list everything, a node that the leader has never heard is not drained.

**Test.** `a_node_that_was_never_heard_is_not_drained_while_the_catalogue_may_not_list_all_that_it_has` in `crates/coordinator/src/cluster/tests/certainty.rs`.

**Cost.** From a restore until `--abandon-term`, and while a record is set aside, a machine that died under an earlier leader can only be given up.

**Attempt to break it.** None yet.
