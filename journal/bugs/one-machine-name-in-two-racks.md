# One name of a machine in two racks made them one rack

**State:** mended. **Found by** an independent test of the copies.

**How it showed.** With `slot0` and `slot1` in each of two racks, half of all shards had both copies in one rack, and `under_replicated` was 0.

**Cause.** All nodes of a machine are given one label, so that a machine can be given a new one node by node.

**Fix.** A new node is refused if its machine is up in another rack, and is told why. Nodes that have joined before cannot be told from a machine that is being relabelled. They are let in, and `under_replicated` goes by each node's own label.

**Test.** `a_new_node_is_refused_if_its_machine_is_up_in_another_rack` and `copies_in_one_rack_are_under_replicated_though_both_racks_use_the_same_names_of_machines` in `crates/coordinator/src/cluster/tests/certainty.rs`.

**Cost.** A cluster that already has such names stays under-replicated until its machines are renamed.

**Attempt to break it.** None yet.
