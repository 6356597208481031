# A copy that had been found rotten counted at its load's commit

**State:** mended. **Found by** an independent test that followed earlier leads.

**How it showed.** A byte of a shard rotted during a load, and the scrub found it. `load` succeeded with `under_replicated` 0, and the loss of the other machine took the snapshot.

**Cause.** A report of damage only asked for a listing, and a listing says nothing of what has yet to be committed. Outputs and checkpoints had the same gap.

**Fix.** A node names the objects that it has found damaged. Their load then makes its copies whole before it ends, their pass stores again, and their sum starts again. A committed object is not durable until the node has listed its disk again.

**Test.** `a_copy_that_was_found_damaged_before_its_commit_is_made_again_first` in `crates/coordinator/src/cluster/tests/durability.rs`.

**Cost.** A new message between nodes and the leader. Such a load builds its layout again.

**Attempt to break it.** It was among [the fixes to copies](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
