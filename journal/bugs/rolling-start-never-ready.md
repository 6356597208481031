# Nodes that are started in turn never become ready

**State:** mended before any release had it. **Found by** an independent attempt to break [the fix that caused it](evicted-node-stays-ready.md).

**How it showed.** Nodes were started one at a time, each when the last was ready. One waited for holders that had yet to start. So did a restarted node, beside a lost result and a dead machine.

**Cause.** Every node waited for absent holders.

**Fix.** Only a node that has come back blank does.

**Test.** `a_node_that_has_its_data_does_not_wait_to_be_ready_for_holders_that_have_yet_to_start` in `crates/coordinator/src/cluster/tests/certainty.rs`. It was written with the fix, and has not been seen to fail. Both reproductions failed before it and hold now.

**Cost.** None.

**Attempt to break it.** None yet.
