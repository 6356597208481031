# A node's threads

**Problem.** A night of 1,000 nodes on one host ran it out of its 32,768 thread ids. Four things started threads without a limit: each load, pass
and request had a driver thread for its whole life; Tokio started one for each call to the disk that overlapped, up to 512, and a node has a call for each peer that
stores on it; each growing file had a thread for write-back; and a load that was short of memory started a pool of its own.

**Options.**

| for drivers | |
|---|---|
| Let only so many runs have a thread | A pass that waits for its turn on one node holds threads on the others, so two passes can deadlock |
| Tokio's runtime of many threads | It starts all its threads at once, and is made for polls of microseconds, where ours can take seconds |
| **A thread only while a future is polled** | A pass that waits at a barrier has none, so a few threads serve any number. It is 80 lines on `async-task` |

Only the last was built. Threads start when all others are busy, and end after ten idle seconds. The latest to sleep is woken first, so a lone pass keeps its thread.

Calls to the disk take turns at a semaphore. Limiting Tokio's pool alone would have been one line, but hosts' names are looked up there too, and a disk that hung would
have cut the node off. [The limits](../docs/limits.md#threads) add up to 3T + 8 for T compute threads.

**Helpers.** Rayon's pool could not let a load keep to its first few threads, nor take a helper back from one pass's fork for another's. Its idle threads
also yield in a loop before they sleep, which would count as busy. We used it only to start closures, so `runtime/src/fork.rs` now has a pool of its own: a list
of open forks under one lock. A helper joins the fork that has the fewest. When none is asleep and one fork has two more than another, one helper is asked to give way,
which `for_each`, the superstep loop and PageRank's gather check between tasks. Other kernels' forks keep their helpers to the end.

**Measured** on a host that was overloaded several times over, before (7986d25) and after:

| | before | after |
|---|---|---|
| 24 nodes of 1 thread; four loads, batches and downloads at once (`tests/cluster/threads.rs`): the most on a node | 55 | at most 11 |
| 128 nodes of 1 thread; 30 jobs on cnr-2000 at `--groups 1`: the most on a node, and the mean at the peak | 24, 11.6 | 10, 10.0 |
| the same, during the load | 10, 5.7 | 10, 8.0 |
| core-seconds of a night on rough at 5e7 edges, 1 × 8, in two runs | 77, 73 | 80, 76 |
| the same on 4 × 8 | 112 | 111 |
| cnr-2000 on 4 × 8, and twice on 1 × 32 | 5.1; 4.1, 4.1 | 4.9; 4.6, 4.1 |

The scheduler formed different passes in each run on rough, which hides a difference of a few percent. The night of 1,000 nodes was not run again. By the limit it takes at most 11,000 threads.

## Which threads are kept free

The HTTP port has its own thread so that no request stands in line before a superstep's messages. Of the T + 2 that run work, each only while it computes, one is kept from loads that read their input,
and half of the rest from any one mount or bucket. Of the T + 4 that wait for the disk, one is kept for measuring it, one for looking up hosts' names, and one from the store's writes.
