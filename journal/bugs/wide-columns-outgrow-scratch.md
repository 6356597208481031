# Columns of text outgrow their scratch room, and count in no quota

**State:** open. **Found by** an independent test of sizes.

A node keeps each column that is used twice, decoded, in scratch files (`crates/node/src/reshape/shelf.rs`). Those may take half of the disk's free room.

| how it shows | cause |
|---|---|
| A filter on a column of 380 MB fails for want of memory on three nodes of 128 MiB, whose disks are 85% free | Past that half, `ShelfFile::keep` holds the rest in memory, without bound |
| An export `--with` five such columns writes them 15 times, fills a disk, and fails after a minute with "raise --memory". In an earlier build it never ended | At the memory limit the whole shelf is dropped, and made again. Dropped files that some work still holds are not counted |
| One filter of a user whose `stored_bytes` is 1 MiB takes 30 MiB, and another user's load is then refused | Scratch counts in no quota, lowers the default one, and is kept until it has been idle for 12 hours |

**The fix to try.** Work through such a column in bounded pieces, and count scratch in admission and in quotas.

**Test.** `a_column_that_outgrows_its_scratch_room_does_not_pile_up_in_memory` in that file, for the first two, and `test_what_a_users_filter_leaves_on_the_disk_counts_against_her` in `python/tests/test_growth.py` are expected to fail.
