# A node with the least memory that is accepted could pass it

**State:** mended.

**How it showed.** In the check of the promises (P54). Nodes of 24 MiB served ids of 8 MiB to two clients at once, and copied them to emptied machines. One reached 24.1 MiB. In the run before, the
highest peak was 97% of the limit. [It used to be 58 MiB](one-blob-outgrows-idle-node.md). With `--threads 32` and six clients, three runs of three passed the limit, with 24.9 to 28.9 MiB.

**Cause.** Two things were resident without being allocated. Sampling `RssFile` and `RssAnon` every 5 ms, and `smaps` between the steps, told them apart.

- *Code, up to 19 MiB.* The program has 60 MB of it. Using one page maps its neighbours too: 64 KiB of them, or the whole piece in which the kernel has cached the file, which can be 2 MiB.
  Starting alone reached 17 to 23 MiB, depending on how the file had been written. A node shed its code before each call on its disk, but it came back just as fast.
- *Freed memory, up to 7 MiB.* Each of the heap's arenas kept up to 2 MiB at its top, which trimming does not take. There was an arena for each of `--threads`, and any thread may read a slice.

Slices in flight, stacks and sockets were not the cause. With the fix, 1,900 stalled downloads of 40 users added 3 MiB.

**Fix.** The kernel never maps beyond the end of a mapping. So before a node parses its arguments, it divides its code into mappings of 32 KiB (`runtime/src/memory/code.rs`).
It sheds code only while more than 8 MiB of it are resident. It has arenas only for the threads that its limit affords, and together they keep at most an eighth of the limit.

The case of the check now peaks at 61% of the limit. With 32 threads and 6 or 12 clients the peak is 14.2 MiB. The least limit is still 24 MiB.

**Test.** `crates/runtime/tests/small_limit.rs` has one test for each cause. Before, 56 pages made 3.8 MiB resident, and 32 threads kept 49 MiB. `a_node_maps_its_code_in_short_runs`
in `tests/cluster/estimate.rs` sees that a node does divide its code. The expected failure, `tests/sandboxed/test_smallest_node_passes_limit.py`, is now an ordinary test.

**Cost.** A node has about 2,000 more mappings, and takes more page faults as it first runs its code. Under 256 MiB the heap gives pages back sooner. The effect on the speed of passes was not measured.

**Its author's attempts.** Nodes of 24 and 44 MiB with 32 threads took stalled downloads, headers of 300 KB, 1,500 strangers, eight users' downloads and 16 requests for rows at once.
They peaked at 16 and 32 MiB. Nodes of 24 to 100 MiB were given a row of 100 MiB, an open quote, ids of 4 MiB, Parquet with huge pages, dictionaries and footers, a batch of 100 jobs and its export.
Each ran or was refused, and no node passed 83% of its limit. [A very wide snapshot](wide-table-passes-limit.md) did take nodes past it.

**Attempt to break it.** No node passed its limit. The case of the check peaked at 64%, and the former expected failure at 13.2 to 14.1 MiB in twelve runs. With TLS, 32 threads, eight clients and a repair at once,
nodes of 24 MiB peaked at 15.3 MiB, and at 19.8 if a snapshot of 2,000 columns was copied too. A node has 1,954 mappings of the usual 65,530, forks nothing, and ran a load and a job under `qemu-x86_64`.
Each test failed when its part of the fix was taken out, and those of `small_limit.rs` passed 150 times of 150 on a busy host. Only one kernel was tried, with huge pages on request.
What it found about wide snapshots is [with that bug](wide-table-passes-limit.md).
