# A pack that can no longer be recognised stays on the disk

**State:** open.

**How it showed.** At 0c139a4a, seed 36 of the simulation's `--uses` ended with one pack left on a disk after everything had been removed. Five bits of that disk had been flipped. No answer was wrong.

**Cause.** The node logged that the footer was not a pack's, and then that it left alone a file which is not of this format. It does that on purpose, since the file may be another version's.
By `has_this_format` it takes two flipped bits in one pack: both in the magic, or one in the version and one in the table. The bytes themselves were not seen.
`crates/storage/tests/storage/versions.rs` demands that the second kind is kept, and the simulation demands that no file is. So the two disagree about this case.

**Test.** `cargo run -p phantom-simulation -- --uses --replay 36` at 0c139a4a. A seed's faults change with the code, so a later pass of that seed shows nothing.

**Cost.** The room of one pack, until an operator deletes the file that the log names.
