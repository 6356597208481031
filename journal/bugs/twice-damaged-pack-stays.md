# A pack that could no longer be recognised stayed on the disk

**State:** mended. **Found by** the simulation, in CI.

**How it showed.** In [an unreleased build](../unreleased-work.md), seed 36 of `--uses` ended with one pack left on a disk after everything had been removed. Five bits of that disk had been flipped. No answer was wrong.

**Cause.** A node deleted a rotten pack only if the file itself still showed that it was a pack of this format. Two flipped bits could take that evidence away, and so could one zeroed sector.
The seed passed at 2c3c7b0a only because its bits fell elsewhere.

**Fix.** The evidence is now outside the file. The node's checksummed values say from which number on all packs are its own: one above any file that it found in its folder and could not recognise.
Those are deleted, however damaged, once the leader says that nothing lacks a copy. A pack of another version still stops the start.

**Test.** `a_pack_that_the_node_wrote_is_discarded_however_damaged_it_is` in `crates/storage/tests/storage/versions.rs`, which failed on the code of 2c3c7b0a.
The older test demanded that such a pack is kept. It now demands that of a file which was there before the node, with the same endings and one more.

**Cost.** Two more writes at a folder's first start. A pack that was already unrecognisable at the upgrade stays. A file that someone puts among a node's packs later, under a pack's name, is taken for a rotten one.

**Attempt to break it.** An independent test damaged packs that 2c3c7b0a had written, after the upgrade. They stayed while copies were lacking, and went after repair.
