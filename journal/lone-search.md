# One search on one large node

*Superseded.* A lone search is now one lane of [the search that all jobs share](shared-searches.md).

**Problem.** On one node of 32 threads, a BFS of Graph500 scale 24 took 0.059 s against GAP's 0.026, though on one thread we were
level with GAP. So the loss was in sharing the work. It lasts too short a time to sample, so we timed each phase and took its least
over 15 runs, which also hides a busy host.

| milliseconds | ba5c6f5 | after the first three changes | and the last |
|---|---|---|---|
| making state | 7.0 | 2.9 | 2.9 |
| visiting the vertices that were reached | 9.6 | 3.7 | 3.6 |
| pushing and pulling | 16.1 | 14.1 | 11.1 |
| counting and weighing, on one thread | 6.9 | 5.5 | 2.7 |
| the best whole run | 45.6 | 32.5 | 24.0 |

- **A lone search has its own loop**, of a dozen lines. The shared one keeps two masks and a plane for each bit of the depth, and must
  first visit every vertex. Alone, a copy of the subgraph's bits and one distance will do.
- **Threads take larger runs of vertices.** Each had its own word of a set's summary, but eight of those words share a cache line.
- **A task has at most 32,768 rows.** Tasks were cut by entries, but a pull of signals leaves most rows at the first. The tasks with the
  most rows were also handed out last. Rows are now loaded ahead, too.
- **Weighing stops once pulling is certain**, and the senders are counted once. Only the start of a long row is loaded ahead.

We changed several things at a time, so their shares are not known. Components start with the same search, and their best run went
from 107 to 61 ms. All of this is 3b05a07. [Beside other engines](../docs/benchmarks.md#beside-other-engines) has the times on an idle host.
