# A table of many small files costs more than its bytes

**State:** open. **Found by** an independent test of sizes.

Each split of a vertex table is stored as an object and a pack of its own, and much else walks all of those.

| how it shows | cause |
|---|---|
| A first filter took 6 core-seconds on 6,000 files, and 137 on 24,000 | `Index::packs_of` in `crates/storage/src/index.rs` passes every later pack |
| With 60,000 files and 240 queued jobs, `status` took up to 4.4 s. With 100,000 an earlier build evicted a sound node | `presence_of` looks up every split, for each candidate in each round, under the leader's lock |
| After a lost machine, 5,048 splits took 81 s to copy. With 100,000 files an earlier build copied 17 a second, which would take 49 minutes | A task of repair takes four splits of any size (`BODIES_PER_TASK`), and ends with a listing of the whole disk |

**The fix to try.** Store small splits together, keep a count of what is missing, and size repair by bytes.

**Test.** `test_small_vertex_files_are_stored_together` in `python/tests/test_growth.py` is expected to fail. The three walks have no tests of their own, since nothing counts their steps.

## Planning

A load of 87,600 files of edges takes 287 MiB of the coordinator, where 128 are documented. On three nodes of 128 MiB it fails, and blames one file's footer. The leader holds the listing, the surveys and the plan at once.
A node is sent only its share, and what else fills it was not traced. **This has no test:** it takes tens of thousands of files, and half a minute in a release build.
