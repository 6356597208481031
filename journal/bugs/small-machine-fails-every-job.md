# A small machine that joins makes jobs fail for memory

**State:** mended.

**How it showed.** An independent test of memory and progress found it. Three machines of 256 MiB ran a batch. After one of 64 MiB had joined, the same jobs failed at
once with "raise --memory or add nodes".

**Cause.** `limit` and `budget` in `crates/coordinator/src/runs/memory.rs` take the smallest `--memory` for all nodes. Shards are dealt evenly, and the scheduler tries no
group that leaves a node out.

**Fix.** Before a job, a layout or a load is failed for memory, it is tried on the larger nodes alone, where those are not ruled out by what it needed
(`crates/coordinator/src/runs/misfits.rs`). Up to four such parts of the ring are tried, the one with the most memory first. The ring itself stays as it is, so copies
stay where they are. A load leaves nodes out only if the rest keep its copies as far apart. An export leaves out nodes that have no room for a writer.

**Test.** `crates/coordinator/src/cluster/tests/misfits.rs`. The reproduction says `held`.

**Cost.** Such a job waits until no pass uses its snapshot's layout, and then for another layout. Nothing changes among equal machines.

**Attempt to break it.** An independent test found [big-job-fails-small-ones](big-job-fails-small-ones.md).
