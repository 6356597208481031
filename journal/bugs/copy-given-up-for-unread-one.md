# A sound copy was deleted for another on the same disk that had not been read back

**State:** mended.

**How it showed.** In tests of the store, after it had been read in the code. In each case the disk had a blob twice, and ended with only the damaged one.

- A blob could not be read for a moment and was written again. The replacement rotted unnoticed, and the first was deleted at its next retry.
- A start read the sound copy wrong, or could not read one of the two tables. The higher pack then won, damaged or not.
- The two had different checksums, and the higher was damaged. An id always names the same bytes, so one of those packs has come from elsewhere.

A restart after the rot of a replacement had been noticed was already safe, by [an earlier mend](stray-pack-replaces-sound-copy.md).

**Cause.** That mend kept the lower copy only if it was seen to be sound, only at a start, and only for equal checksums. A retry asked only whether the index had the blob elsewhere.

**Fix.** One rule: a copy that is found on the disk, or is withheld, is given up only for one that has just been read back sound. A higher copy that fails is withheld, and the lower counts.
If their checksums differ, nothing says which is right. So both are kept and neither is served, until the higher can be read, or repair has written the blob again, or it is deleted by order
(`pack_store.rs` and `withheld.rs` in `crates/storage`).

**Test.** In `crates/storage/tests/last_copies.rs`: `a_blob_that_comes_back_…`, `a_sound_copy_that_a_start_reads_wrong_…` and `other_bytes_beneath_a_damaged_copy_…`, which failed before.

**Cost.** One more read of each blob that was repaired on its own disk.

**Attempt to break it.** On real processes each pack of a node was given a sound duplicate, one with a damaged blob, and one with a rotten table. The node started at once, one live copy of each blob
remained, the result was right, and a drain then took a second and left no pack. Data of 9fc7536 opened in an upgrade. Six hundred new seeds of the simulation left no pack behind. Nothing broke.

**What is left.** A pack does not name its cluster. Each term counts its runs from a random number of 31 bits, so a pack that somebody copies into a node's private folder from another cluster is believed only if their ids coincide.
That is forgery and no fault: no crash, restore or swap of disks moves a pack without the `values` beside it, and a folder whose `values` name another cluster is refused. No promise covers it.
