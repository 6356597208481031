# A pack with a rotten table was discarded on the strength of old listings

**State:** mended.

**How it showed.** In the coordinator's state machine, after it had been read in the code. Two nodes lost their copies of a result and had not
listed their disks since. A third listed a pack with a rotten table, which might have held the last copy, and was told at once to delete it.

**Cause.** `under_replicated` is counted from each node's last listing, which may be 20 s old, or as old as a long repair task.

**Fix.** A listing with a rotten pack only proposes the discard. Every other node whose copies count must then answer a task that was ordered after that, and
after its own last report of damage. The order is given if still nothing lacks a copy (`crates/coordinator/src/replication/mod.rs`).

**Test.** `a_pack_with_a_rotten_table_is_not_discarded_on_the_strength_of_old_listings` in the coordinator's `copies.rs`, which failed before.

**Cost.** One listing from each node for a discard, at most every 10 s for each node with such a pack. The pack keeps its space for as long as any node's task lasts.

**What is left.** A listing shows what its node knows. Rot that no read has met yet is not in it, but it would have to be in both other copies of one piece.

**Attempt to break it.** On four real nodes, eleven packs with rotten tables were all gone within 150 s, and a drain of their node was not held up. The rest was only read. A node that dies, hangs or is retired
holds up no proposal, a task that was ordered earlier does not count as a new listing, and a proposal that is dropped is made again at a later listing. Nothing broke.
