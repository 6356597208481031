# One node that could not start kept a local cluster down

**State:** mended. **Found by** an independent test of the operator's tools.

**How it showed.** With one disk of four dead, every `up` killed the three sound nodes again, even after that node was drained (P28).

**Cause.** `up` took any process's exit for the failure of all.

**Fix.** On an existing cluster it waits for the others and leaves them running. It then fails with that node's last words, unless the node has been drained.

**Test.** `tests/cluster/local.rs`, `up_leaves_the_cluster_running_when_one_node_cannot_start`.

**Cost.** A failed `up` may leave processes running, and says so.

**Attempt to break it.** An independent test of the operator's tools tried a read-only folder during a drain, and found nothing.
