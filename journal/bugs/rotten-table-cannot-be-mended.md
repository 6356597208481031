# A rotten table that the disk would not let be mended went on counting

**State:** mended.

**How it showed.** On four real nodes, in an attempt to break [an earlier mend](rotten-table-still-counts.md). The packs on a full disk lost their last byte while their tables were in the node's cache.
After 75 s `under_replicated` was 0. That node was restarted and one other machine was stopped, and a confirmed result was lost. The simulation showed the same with rotten tables on a read-only disk.

**Cause.** The scrub could write neither the pack nor its table, and only logged that. While nothing else was stored there, the leader did not hear of the disk's fault.

**Fix.** Before each listing a node tries again to mend such packs, and reports a failure as a fault of its disk (`repair` in `crates/node/src/session.rs`). The leader then has its copies made elsewhere, as for any disk
that cannot store. The blobs are served meanwhile, since they may be the last copy.

**Test.** `copies_whose_tables_have_rotted_and_cannot_be_mended_are_made_elsewhere` in `testing/simulation/tests/sick_disks.rs`, which failed before. The case on real processes now loses nothing.

**Cost.** Such a node is given no work or copies until its disk takes writes or those packs have gone.

**What is left.** The copy counts until it has been made elsewhere, as rot does that nobody has noticed. If no other machine can take it, it counts for as long as it can be read. No second attempt has been made to break this mend.
