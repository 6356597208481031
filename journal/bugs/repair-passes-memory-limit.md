# Repair took nodes past their memory limit

**State:** mended.

**How it showed.** Thirteen nodes were added to three whose memory was in use, and the three passed their limit.

**Cause.** A node read each blob that another asked for whole, any number at once, and held it until the link had taken it.

**Fix.** A blob or an excerpt for another node first waits for room in half of the node's slack (`storage/src/sending.rs`). A
larger one travelled alone, and now goes [in slices](one-blob-outgrows-idle-node.md). Room is given back after 2 s and a second for each 5 MB even if the blob has not left, so that a paused
reader cannot hold up the rest. On a link slower than that the bound is therefore a rate and not a total.

**Test.** `crates/storage/tests/store.rs`, `blobs_for_other_nodes_wait_for_room_but_not_for_a_reader_that_has_stopped`, which
failed with the limit undone. The reproduction says `held`: 310 MiB at most, of 340.

**Cost.** With little memory, fewer blobs leave a node at once. That was not timed.

**Attempt to break it.** The reproduction was run with seven of the new nodes paused four times, for 6 s each, while they fetched.
The three old nodes peaked at 300 MiB of 340.
