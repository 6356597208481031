# A blank node was ready before its copies were rebuilt

**State:** mended. **Found by** reading the code.

**How it showed.** A node's `/readyz` answered 200 as soon as it had joined. Kubernetes could then replace the next host, whose disk had the only copies.

**Cause.** Readiness knew nothing of copies.

**Fix.** The leader tells a node that it is ready, once every shard that has a whole copy is durable. What is lost holds up nobody, and a node with its data does not wait while the cluster lacks machines.

**Test.** `a_blank_node_is_ready_once_all_that_can_be_rebuilt_has_been` in `crates/coordinator/src/cluster/tests/certainty.rs`.

**Cost.** A new order in the protocol. A rolling update waits for repair, and stops if the disks have no room for it.

**Attempt to break it.** None yet.
