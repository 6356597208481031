# A pack whose table had rotted counted as a copy, though a restart would not have found it

**State:** mended.

**How it showed.** In tests of the store. The first two had been read in the code.

- On a full disk the rewrite of an earlier pack kept failing. A large pack with a rotten table then went on counting, because nothing loaded that table.
- If a part of a large table could not be read or decoded, the scrub passed over the rest of that pack's blobs.
- On a full disk a pack of any size went on counting while its table was in the cache. The next start lost all of it.
- A node dropped its spare copy after the holder had read its own back by a table that was sound only in memory.

**Cause.** A rotten table was mended only by the collection of garbage, which ends at its first failure and needs room for the whole pack. Only the beginning of a scrub looked at tables on the disk.

**Fix.** Each pack with a rotten table is dealt with by itself. It is rewritten, or withheld if its table is not in memory. If there is no room, the table alone is written again where it was, provided that it
fills the file exactly from the last blob on. The same is done when a part fails the scrub, which then tries that part again, and before a copy is vouched for to a node that wants to drop its own.

**Test.** `on_a_full_disk_a_pack_with_a_rotten_table_…` and `the_scrub_goes_on_with_a_large_pack_…` in `crates/storage/tests/last_copies.rs`, and
`a_spare_copy_is_not_dropped_for_one_whose_table_…` in `replicas.rs` beside it. All failed before.

**Cost.** For each spare shard that is dropped, its holders also check the tables of its packs. This was not measured.

**Attempt to break it.** On real processes the tables of twelve packs were spoiled on a full disk. Within 11 s each file had its first bytes again, and the result was read after a restart with either neighbour down.
A table that could not be written in place still lost a confirmed result, which has [its own record](rotten-table-cannot-be-mended.md).

The write in place was also read. It holds the lock under which packs are removed, never begins before the end of the last blob, and uses a table that passed its checksum or was just written. A power cut amid it
leaves a table that was rotten anyway, or the same bytes. Only blobs of no bytes may change places in it, so a table that had merely been misread twice could be torn by such a cut, which costs that one copy.
The check before the write could be answered by the page cache, as after a failed fsync, so it now goes to the device. No test shows that.
