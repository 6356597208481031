# `values` and the tail were written over if the device gave the same wrong bytes three times

**State:** mended.

**How it showed.** In tests of the store, with a disk that flips the same bit in each read. A start forgot the node's cluster and stamp for good, and the next note of the catalogue's tail replaced all that were in its file.

**Cause.** Three readings that agreed, within microseconds, were taken for proof of a torn write or of rot.

**Fix.** Neither file is written over. A copy would hold the wrong bytes, so they are renamed.

- A tail that ends in anything but a sound note is given its number, as a long one is, and a new file is begun. Its notes are found whenever they are read right.
- If no slot of `values` is sound and the folder has packs, the node waits as it does for a file that cannot be read. After ten tries the file becomes
  `values.damaged.N`, and the node joins without its numbers, as it did before. An operator can put the file back.

**Test.** The three tests `notes_that_are_read_wrong_…` and `numbers_that_…` in `crates/storage/tests/last_copies.rs`, which failed before. The simulation's check that nothing but
a node's own files is left now allows these to have any number. It still allows no pack and no draft.

**Cost.** A node whose `values` have rotted in both slots joins 10 s later, and keeps 8 KiB. A torn tail leaves a short file, which is dropped in its turn. No format has changed.

**What is left.** If only the newer slot fails, it cannot be told from a torn write. The node then has the numbers of one write before, like a node with an old disk. If the disk has no room for a new file,
`values` are still written over after the ten tries, since the node may have the last copy of something, and the leader gives it the numbers again.
