# Draining a node that a load waited for aborted the leader

**State:** mended. **Found by** two independent tests, of copies and of the clients' record.

**How it showed.** A machine was cut off during a load, and the operator drained it. The leader panicked with `no entry found for key` (P39). A paused machine that had no copies yet did the same.

**Cause.** Work [waits](../patience.md) for a silent node, and a node left as soon as it had no copy and no vote. The attempt went on naming a node that the roster no longer had. Its id could even be given to the next node that joined.

**Fix.** A node stays until no attempt names it, of whatever kind. Work does not wait for a node that is both cut off and draining, since it would lose that node even if the cut healed. No id is used twice in a term.

**Test.** The last four tests of `crates/coordinator/src/cluster/tests/departures.rs`, and `a_silent_node_can_be_drained_while_a_load_waits_for_it` in the simulation.
The leader's invariants already ruled this out, but no scenario drained a node that work was waiting for.

**Cost.** The drain of a paused node waits as long as its work does, which is 32 s at most. A drain also waits for a layout that is being built from the node's shards.
