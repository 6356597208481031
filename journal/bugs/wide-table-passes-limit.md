# A very wide snapshot took a node past `--memory` as it started or repaired

**State:** mended.

**How it showed.** By trying what [the scrub's fix](scrub-loads-wide-table.md) had left. With three snapshots of 12,000 columns, nodes that were started with 48 MiB reached 60 and 73.
For a snapshot of 16,000 columns `estimate` advised 40 MiB, and a node with that limit reached 71. An emptied node of 24 MiB reached 31 while such a snapshot was copied to it.

**Cause.** A pack's table takes 64 bytes a blob, and the threads that serve the disk read and built it without asking for room. A start kept up to eight tables, whatever their size.
A repair put all its shards into one pack, and kept a list of holders for each blob. `estimate` knew nothing of tables.

**Fix.** Whoever reads, rewrites or grows a table of more than 16,384 blobs asks for room first, which empties the caches if need be. If there is none, the call fails with the figure.
The blobs go on counting, and work that needed them ends as any does that is out of memory.

- A start empties the cache of tables itself. If a table does not fit even then, it logs the figure and withholds that pack until it does.
- Deleting all that is in a pack needs no table, unless some of it is withheld.
- A repair seals its pack after 32,768 blobs, between shards, and keeps one list for each holder.
- `estimate` adds the snapshot's table to the limit that it advises.

The nodes of 48 MiB now peak at 35, and the emptied node at 15.

**Test.** `crates/storage/tests/wide_table.rs`, `a_repair_of_very_many_blobs_writes_several_packs_so_that_no_table_grows_large` in `replicas.rs` beside it,
and `the_limit_for_a_snapshot_has_room_to_locate_very_many_blobs` in `tests/cluster/estimate.rs`.

**Cost.** `WIRE` is 9, for the new error. A node whose limit is below what one of its tables needs does without that pack, where it used to pass the limit. A busy node may refuse to read a wide snapshot,
or put off rewriting its pack. Shards of more than 8,192 blobs are repaired fewer than four at a time. Admission still does not count tables, so work beside one may be stopped at the limit.

**Its author's attempts.** A first version sealed a repair's pack in the middle of shards. That spread a shard over more packs than the cache keeps, so each lookup read them all again.
A node of 24 MiB that is sent 30,000 columns stays within 20 MiB, but had not copied them after two minutes. Before the fix, it had not copied 12,000 after 100 s.

**Attempt to break it.** It found six faults, which are mended. The fix had caused the first four. Each has a test that failed before.

- *A node did not start.* 9fc7536 stored 24,000 columns on three nodes. With 44 MiB the build before the fix started on that, and the fix did not. Now the pack is withheld, the nodes
  peak at 39 MiB, and jobs on other snapshots run. Repair copies its shards in smaller packs, if their other holder has the room.
- *A refusal lost a copy.* Asking for room to rewrite a pack whose table had rotted emptied the cache, which had the only sound table. Now that is held, and written back in place.
- *A refusal kept other packs withheld,* because it ended the round in which they are tried again.
- *A table counted twice* while it was read or rewritten, as reserved and as resident, which could stop other work that fitted.
- *Repair took hours.* Each call on the disk emptied the caches of a node that had no room for the code of passes, so each blob cost a reading of its whole table. Nodes of 24 MiB had not copied
  2,500 columns after 150 s, and now take 34 s. Caches are emptied there only if storing and serving need the room. Tables leave 4 MiB of that for slices: one had taken a node to 23.4 MiB of 24.
- *A job on another snapshot failed,* because its layout reached the limit while repair kept a wide table in memory. It is now tried again, as a pass is.

The tests are four more in `wide_table.rs`, `crates/runtime/tests/idle_caches.rs`, and `a_job_does_not_fail_because_its_layout_reached_the_memory_limit_while_repair_was_copying` in the coordinator.
Loads of 4,000 to 12,000 columns under 64 to 112 MiB succeeded or were refused just as before the fix. The lists that repair searches come sorted from every holder.

What these mends cost: a pack that is withheld for its table stays on the disk until the limit is raised, even if its snapshot is removed. If both copies of a shard are, the snapshot
[counts as lost](withheld-snapshot-called-lost.md) until a start with more memory. Repair from a holder that has no room goes on failing, with the figure. A layout that cannot fit fails only once repair pauses.
