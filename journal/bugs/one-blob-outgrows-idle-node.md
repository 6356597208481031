# A download took a very small node past its limit, if one blob did not fit in it

**State:** mended.

**How it showed.** With `--memory 24MiB` and string ids of 8 MiB each, a node reached 40 MiB during a download. The same blobs had other ways past that limit:
the scrub took an idle node to 34 MiB, and nodes that were added reached 58. An export of those ids reached 111 MiB of 80.

**Cause.** A checksum covers a whole blob, so a blob was read whole to be checked, sent or copied. [Refusing such a blob](downloads-pass-memory-limit.md) had left a result
that was done unreadable. The export copied long strings several times between two safe points.

**Fix.** A store hands out a blob in slices (`storage/src/slices.rs`). The first comes only once the whole has been checked, 256 KiB at a time, and whoever puts them together
compares the checksum again. Each slice is looked up anew, so a slow reader holds no descriptor or turn at the disk, and a pack can be rewritten meanwhile. No stored format changed.

- A download of a blob that is larger than its user's share holds two slices. If the blob rots or is deleted meanwhile, the answer ends short of its length, and the client asks the other holder.
  Loans of spare memory, and the exception for an idle node, are gone.
- The scrub, the check before a spare copy is dropped, the retry of a failed read, the rewriting of a pack and the copy to a late disk all go by slices.
- Repair writes the slices of a shard's large blobs to a pack of their own. A holder sends a job slices too if the blob exceeds its room for sending, and declines to cut an excerpt that does not fit.
- An export makes room before it copies or encodes strings, and is stopped if there is none. A row group ends once its string ids take a 64th of the node's memory.
- A node sheds its code when it sets its limit. Starting alone had made up to 26 MiB resident, where the kernel maps the program in large runs.

In 24 MiB, the download, the scrub, `result --top`, adding two nodes and draining one now peak at 16 to 23 MiB, depending on those runs. [They are shorter now](smallest-node-passes-limit.md). `result --ids` needs a shard's ids whole, and is refused within the limit as before.

**Test.** In `tests/cluster/estimate.rs`, `a_node_that_has_no_room_for_one_blob_stays_within_its_limit` and `blobs_that_do_not_fit_move_to_new_nodes_within_the_limit`.
`crates/storage/tests/large_blobs.rs` has each way of copying, and disks that go wrong in the middle of a blob. `crates/server/src/blobs.rs` has a blob that rots or goes while it is sent,
`crates/io/tests/memory_limit.rs` the encoding of a long string, `python/tests/test_export.py` the row groups, and `crates/node/src/topology.rs` the excerpt that does not fit.

**Cost.** `WIRE` is 8. A blob that goes in slices is read twice, the second time usually from the kernel's cache. Repair takes a round trip for each 512 KiB, and a file and an fsync for each shard with
larger blobs than that. Copying 128 MiB in blobs of 16 MiB took 1.2 s against 1.0 s for whole blobs over a round trip of 2 ms, and 4.6 s against 1.0 s over one of 50 ms. Once a holder
has sent the first slice, repair stays with it unless it fails, however slow it is. A client waits 20 s instead of 5 for a blob that has stalled, while it asks the other holder. An export of ids of 8 MiB needs a limit of 112 MiB,
where it used to pass one of 80. The download above takes 1.4 s instead of 10.

**Attempt to break it.** No data was lost or changed. With slices of 3 to 1,021 bytes, so that nearly every blob went in slices, the storage tests, 400 seeds of the simulation and 62 cluster tests passed.
`large_blobs.rs` now also cuts the power at each step of a rewrite, a repair and a copy, with empty blobs and sizes around the ends of slices.

- One regression was found and mended. An export of 100,000 ids of 3 KB, which had stayed within 48 MiB, was now stopped below 56, because room was asked for copies of a whole shard's ids.
  With the smaller row groups it runs in 44. Exports of a wide property, and of components that long ids name, need no more than before.
- With a holder paused or killed in the middle of a download of 290 MB, `result` ended in 1.4 to 3.0 s, against 1.8 s with no fault. The 20 s pass only if no other holder answers.
  A client that was paused held up neither another user's job nor their download.
- In 60 starts from a fresh copy of the program on a busy host, the node that sends the large blobs peaked at 18 to 22 MiB, much of it code. The test keeps its limit of 24.
