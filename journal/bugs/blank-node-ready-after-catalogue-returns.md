# A blank node was ready once the nodes had given the catalogue back

**State:** mended. **Found by** an independent attempt to break the fixes.

**How it showed.** The coordinator's disk was lost while a blank node was being rebuilt. That node was then ready with 49 parts on one copy, and replacing the next host lost a snapshot (P12, P16).

**Cause.** That it [awaits repair](new-leader-calls-blank-node-ready.md) was written with no stamp, so no keeper had it.

**Fix.** A stamp is drawn when such a node joins. If the leader has yet to prove its catalogue then, the record goes with the next stamp.

**Test.** `that_a_node_awaits_repair_is_stamped_so_that_the_keepers_can_give_it_back` in `crates/coordinator/src/cluster/tests/certainty.rs`.

**Cost.** One stamp for each blank node.

**Attempt to break it.** None yet.
