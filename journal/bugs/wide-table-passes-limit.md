# A very wide snapshot took a node past `--memory` as it started or repaired

**State:** mended.

**How it showed.** By trying what [the scrub's fix](scrub-loads-wide-table.md) had left. With three snapshots of 12,000 columns, nodes that were started with 48 MiB reached 60 and 73.
For a snapshot of 16,000 columns `estimate` advised 40 MiB, and a node with that limit reached 71. An emptied node of 24 MiB reached 31 while such a snapshot was copied to it.

**Cause.** A pack's table takes 64 bytes a blob, and the threads that serve the disk read and built it without asking for room. A start kept up to eight tables, whatever their size.
A repair put all its shards into one pack, and kept a list of holders for each blob. `estimate` knew nothing of tables.

**Fix.** Whoever reads, rewrites or grows a table of more than 16,384 blobs asks for room first, which empties the caches if need be. If there is none, the call fails with the figure.
The blobs go on counting, and work that needed them ends as any does that is out of memory.

- A start empties the cache of tables itself. It is refused, with the figure, if a table does not fit even then.
- Deleting all that is in a pack needs no table, unless some of it is withheld.
- A repair seals its pack after 32,768 blobs, between shards, and keeps one list for each holder.
- `estimate` adds the snapshot's table to the limit that it advises.

The nodes of 48 MiB now peak at 35, and the emptied node at 15.

**Test.** `crates/storage/tests/wide_table.rs`, `a_repair_of_very_many_blobs_writes_several_packs_so_that_no_table_grows_large` in `replicas.rs` beside it,
and `the_limit_for_a_snapshot_has_room_to_locate_very_many_blobs` in `tests/cluster/estimate.rs`.

**Cost.** `WIRE` is 9, for the new error. A node whose limit is lowered below what one of its tables needs does not start, where it used to pass the limit. A busy node may refuse to read a wide snapshot,
or put off rewriting its pack. Shards of more than 8,192 blobs are repaired fewer than four at a time. Admission still does not count tables, so work beside one may be stopped at the limit.

**Attempt to break it.** Only by its author so far. A first version sealed a repair's pack in the middle of shards. That spread a shard over more packs than the cache keeps, so each lookup read them all again.
A node of 24 MiB that is sent 30,000 columns stays within 20 MiB, but had not copied them after two minutes. Before the fix, it had not copied 12,000 after 100 s.
