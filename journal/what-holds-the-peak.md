# What held the nights' higher peaks

**The problem.** Without `--memory`, the standard night [peaked a sixth to a third higher](where-the-time-goes.md#on-one-quiet-host) than in 32410fc1, and the analysts' night [at 2.3 times as much](sharing-the-rows.md).

Each kind of job was run alone on a loaded snapshot, with the nodes' peaks reset before it. The figures are their sums in MiB, and core-seconds, from release builds on four cores of a busy host.

## Betweenness: one round was filled to the brim

On payments at 5e7 edges and one node, PageRank, searches, components and cores rose above their starting level about as far as before. Betweenness rose 300 MiB further.
Its rounds are planned from the last, each with as many lanes as fit, so the night's 76 sources ran as 12 and 64.

| lanes of the two rounds | peak | core-seconds, first run | the same jobs again |
|---|---|---|---|
| 32410fc1, in rounds of 16 | 950, 946 | 10.8, 9.3 | 7.3, 7.8 |
| 12 and 64 | 1,253, 1,240 | 8.3, 8.4 | 6.4, 5.7 |
| 31 and 45, with a fifth of the spare memory | 1,099, 1,108 | 8.4, 8.3 | 6.0, 5.8 |
| **39 and 37, with none of it** | 1,014, 999 | 8.2, 8.7 | 7.1, 7.0 |

So the 240 MiB bought nothing in a first run, which is what a night has, and a seventh in a second. **A plan now takes the least spare memory that gives as few rounds.** What is reserved is unchanged, and a deep search still has all of it.
Trying quarters of the spare memory was too coarse where much is spare, so it is found by bisection. The figures are from the quarters, which give this night the same plan.

## Weighted PageRanks: eight copies of the same weights

Ten of them took 1,050 MiB beyond the caches, on a year of 1e7 payments and four nodes. Each window had a word for every edge.

| design | verdict |
|---|---|
| Four windows a pass | Not built. It would halve the memory and give up part of the shared walk's gain |
| Fold all windows into one array with compare-and-swap, and list the disagreements | Not built. Where most pairs have several rows, the lists would pass what is reserved |
| **Fold one window after another, and keep of each only what differs from a common array** | Chosen. At worst it takes 3 bits more for an edge and window than before, which are reserved |

| the ten jobs, in three runs | peak | core-seconds |
|---|---|---|
| 32410fc1 | 655, 712, 700 | 8.1, 9.4, 9.3 |
| before | 1,573, 1,561, 1,558 | 7.3, 6.6, 8.0 |
| now | 922, 930, 923 | 7.5, 6.4, 6.4 |

The rows are now scanned once for each window. That cost nothing here, where their decoded columns stay in the cache. It was not timed where they do not.
Here 93% of the pairs have one row. Where most have several, the windows disagree and little is saved.

## The nights

One run each. The ten PageRanks and the sixteen jobs of betweenness equalled the reference in further runs. The nights' own answers were not checked.

| peak | 32410fc1 | before | now |
|---|---|---|---|
| the analysts' night, 4 × 1 | 951 | 1,695 | 1,184 |
| the standard night, 1 × 4 | 1,131 and 1,119 | 1,949 and 1,431 | 1,258 |
| the standard night, 8 × 1 | 1,709 | 2,073 | 2,124 and 2,082 |

**What is left.** The analysts' night ends with 120 MiB more in its caches, and sends 0.4 of the bytes. On eight nodes nothing was gained, since PageRank makes the peak there. Of the 370 MiB:

- 105 are there after the load, of which 26 are the larger program. The rest was not traced.
- About 130 are PageRank's own when it runs alone.
- The rest goes with cores and searches now starting before PageRank has ended, in memory that it has [given back](busy-passes.md#giving-memory-back).

**A wrong guess** was that freed arrays, which a node holds for the next, had grown. That code has not changed.
