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

**What is left.** The table is not written in place if the pack has a blob twice, or has lost its end, or if the file system needs room to overwrite. The scrub then logs its failure in each round, and the copy counts while it can be read.
