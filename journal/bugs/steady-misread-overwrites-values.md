# `values` and the tail were written over if the device gave the same wrong bytes three times

**State:** mended.

**How it showed.** In tests of the store, with a disk that flips the same bit in each read. A start forgot the node's cluster and stamp for good, and the next note of the catalogue's tail replaced all that were in its file.

**Cause.** Three readings that agreed, within microseconds, were taken for proof of a torn write or of rot.

**Fix.** Neither file is written over. A copy would hold the wrong bytes, so they are renamed.

- A tail that ends in anything but a sound note is given its number, as a long one is, and a new file is begun. Its notes are found whenever they are read right.
- If no slot of `values` is sound and the folder has packs, the node waits as it does for a file that cannot be read. After ten tries the file becomes
  `values.damaged.N`, and the node joins without its numbers, as it did before. An operator can put the file back.

**Test.** The three tests `notes_that_are_read_wrong_…` and `numbers_that_…` in `crates/storage/tests/last_copies.rs`, which failed before.

**Cost.** A node whose `values` have rotted in both slots joins 10 s later, and keeps 8 KiB. A torn tail leaves a short file, which is dropped in its turn. No format has changed.

**Attempt to break it.** Three things were found and mended.

- The short file of a torn tail took the place of the one file that always stays. So on a nearly full disk an ordinary crash dropped the 4 MiB of notes before it. The latest files now stay until they have that much
  (`a_torn_note_on_a_nearly_full_disk_…` in `crates/storage/src/tail.rs`, which failed before).
- Rotten `values` [beneath a mount](misread-blob-stays-beneath-mount.md) kept their folder from ever being copied.
- The simulation's check had become weaker, since it allowed any number of such files. It now allows one numbered tail for each restart, no base beyond them, and no `values.damaged.N` with a sound slot
  (`testing/simulation/src/garbage.rs`). Six hundred new seeds passed it.

A crash leaves at most one short file, and those count towards the tail's bound. One damaged slot delays no start.

**What is left.** Neither of these loses data or changes an answer.

- If only the newer slot fails, it cannot be told from a torn write, and the node has the numbers of one write before. Its packs and its tail are whole. That is less than a node with an old disk has lost,
  and the cluster already allows for such a node on any one machine.
- If the disk has no room for a new file, `values` are written over after the ten tries. The node joins without its numbers just as it would have with the file set aside, and the leader gives them again.
  Only the operator's chance to put the file back is lost. At worst a leader of another cluster adopts the node, which costs that one disk's copies.
