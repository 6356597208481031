# Columns of text outgrew their scratch room, and took other users' room

**State:** mended. **Found by** an independent test of sizes.

A node kept each column that was used twice, decoded, in one scratch file for the snapshot. Those could take half of the disk's free room.

| how it showed | cause |
|---|---|
| A filter on a column of 380 MB failed for want of memory on three nodes of 128 MiB, whose disks were 85% free | Past that half, the rest was held in memory, without bound |
| An export `--with` five such columns wrote them 15 times, filled a disk, and failed or never ended | At the memory limit the whole shelf was dropped, and made again. Dropped files that some work still held were not counted |
| One filter of a user whose `stored_bytes` was 1 MiB took 30 MiB, and another user's load was then refused | Scratch lowered the free room, and so the default quota, for 12 hours |
| A download `--with` one column of 3e9 accounts of 1 KB would have been refused, however few its rows | The manifest listed every chunk, up to 250,000 |

**Fix.** The shelf (`crates/node/src/reshape/shelf.rs` and `room.rs`) is a cache with a bound.

- Every file counts for as long as it exists. Rows are compressed once a sixteenth of the room is taken.
- A reader pins the columns of its one shard. Anything else makes way, oldest first, one item at a time.
- While the shelf is crowded, a node gathers only the shard that is wanted, and a source keeps only the eighth of its rows that has that shard.
- Filters whose columns do not fit together are evaluated apart. One that does not fit alone fails, and its message names the disk.
- A full or hung disk is helped out by a quarter of the memory at most.
- Heartbeats say how much is shelved, and the leader counts that as free. A node measures its disk every second, and gives back what is then over its half.
- Beyond 250,000 chunks a manifest has one signed series for each shard. The client keeps only its own rows of each chunk, and writes text in slices, which lifts the limit of 2 GiB.

**Rejected:** charging scratch to a quota. A column is shared by all who name it, so its first user would pay for the others, and could be refused for the operator's wide table.

**Test.** `crates/node/src/reshape/tests.rs`; `tests/sandboxed/test_wide_columns_on_small_disks.py`, whose table is five times the room;
`the_columns_that_one_users_filter_has_left_on_the_disks_take_nobodys_room`; and `chunks_that_are_too_many_to_list_are_fetched_from_a_series`.
The export above now takes 9 s, and the disks that had 189 MiB free keep 165.

**Cost.** A table that does not fit in the room is decoded again for each shard that is read, unless the nodes happen to read in step. A node whose disk is full now fails a filter whose
column takes over a quarter of its memory, where that could fit before. A write that needs the shelf's room within a second can still find the disk full.

**A wrong guess.** We first let a crowded source sort all its rows each time. The sandboxed test then did not end in 200 s, and with eighths it took 94 s on the same busy cores.
