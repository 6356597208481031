# Where the analysts' night goes, and what its jobs can share

**The problem.** With [timelines](small-questions.md) the analysts' night still took far more than 0.4 of 32410fc1's processor time, which was the aim.

All figures are core-seconds of the nodes and the coordinator, on four cores of a host that was two to six times oversubscribed. Unchanged code moved by up to a
tenth from run to run, and each figure is one run. The night is `python3 -m benchmarks.money kinds --rows 2.3e7`: a year of payments among 3e5 accounts, on four nodes in one group.
There 93% of the pairs have one row. A *wide* filter keeps about 60% of the rows, and a *narrow* one 4 to 12%.

## The profile, before

No function had 3% of 162 sampled core-seconds.

| | |
|---|---|
| the algorithms' own loops: pushes with values 15, `leiden` 14, walks 11, `cycles` 9, totals 9 | 58 |
| making values: filters and columns 14, folding 11, gathering weights 4, masks 2 | 30 |
| listing edges again for one job: blocks 7, `leiden` 5, layouts 4, `cycles` 2 | 18 |
| fresh pages 10, the allocator 8, copying 5 | 23 |
| the rest of the kernel 13, which is mostly waking threads at barriers, and the transport 4 | 17 |
| neighbourhoods, most of them given up 3, timelines 2, and all else | 16 |

So a job with a narrow filter paid for every edge in three places: a word for its value, the folding of every row, and each sweep over lists or blocks.

## What each change gained

| ten jobs | before | sparse folding and thinning | and the rest | by what |
|---|---|---|---|---|
| `temporal_reach`, narrow | 14.3 | 8.2 | 8.6 | |
| timed `cycles`, narrow | 22.8 | 20.5 | 14.3 | rows loaded ahead, and a master's shard from a table |
| weighted `leiden`, narrow | 32.3 | 26.1 | 24.1 | a neighbourhood given up sooner |
| `cc`, narrow | 2.6 | 1.7 | 1.7 | |
| `sssp`, wide | 15.8 | 12.1 | 10.7 | |
| weighted `pagerank`, wide | 21.5 | 20.1 | 11.9 | one walk for eight windows |
| `temporal_reach` with parents, wide | 9.4 | 8.5 | 7.4 | the children as bits by index |
| `degree` and twenty `aggregate`, wide | 22.0 | 20.9 | 18.8 | fewer loops over a band |

The changes of one column were built together, and are told apart only by the kinds that they touch.

Three builds then ran the whole night at once on the same cores. All 200 results of the last equal those of the second, `leiden`'s too.

| | core-seconds | MB sent | the nodes' peaks together, MiB |
|---|---|---|---|
| 32410fc1 | 212 | 5,216 | 1,651 |
| before | 186 | 2,127 | 2,201 |
| now | 144 | 2,357 | 3,850 |

**That is 0.68 of the time, so the aim is missed.** The bytes rose, by the look of it because a pass of eight windows was sent eight sets of values before any node had copies of the rows.
Such a pass now fetches the copies first. The night has not been timed since.

## Thinning

| design | |
|---|---|
| Read presence first, and then the values of the kept edges | Not built. A wide filter would be tested twice for nothing |
| Fill every edge's word, and compact those | Not built. Clearing and reading the words is a third of what there was to save |
| **Decide from four chunks a node, and keep the folded pieces until the kept edges are known** | Chosen |

`cycles` and `leiden` read only blocks, so their lists stay whole, and with them the degrees that order the pivots. A pass that resumes does not thin its lists, since memory decides
and a checkpoint must fit whatever is chosen. Stored rows are in the order of their blocks, so finding the ends of a few still decodes each block, at about 2 ns an edge.

**A wrong guess.** Ten shallow searches took 1.2 thinned and 0.9 with masks, so `bfs` does not thin.

## Weighted PageRanks in one walk

A weight for each lane would stream 64 bytes an entry, which is more than the separate walks do. But an edge with one row weighs the same in every window that has it. So an entry keeps one word,
whose lowest eight bits are the lanes, and only an edge on which the windows disagree has a list. The kernel picks between the two without a branch.

The first version took 17.1. It read each lane's weights twice more, to find their range and to merge them in a loop that branched. **The price is memory:** each lane still has
8 bytes an edge until the pass ends, and that is the night's higher peak. Folding straight into the merged words would save that, and up to 3.6 of fresh pages. The lanes [now hold once](what-holds-the-peak.md) what they agree on.

## Single jobs

On the 3e7 rows of [the small questions](small-questions.md), on one node. The peers were timed on a quieter host.

| | before | now | best peer | what is left |
|---|---|---|---|---|
| `communities` | 18.2 | 8.0 | 7.0 | Within a node labels are now pulled. A push missed the cache twice for each, under a lock |
| `sssp` | 1.6 to 1.9 | 1.0 | 0.83 | |
| weighted `pagerank` | 4.1 | 3.2 | 2.1 | |
| `pagerank`, a day | 0.84 to 0.90 | 0.65 | 0.37 | |
| `summary` by device | 1.5 | 1.15 to 1.25 | 0.42 | Groups are now found by hashing. Totals of 48 bytes are still sorted, sent and read back for each vertex, and every vertex's row is stored |
| `degree`, a day | 0.96 | 0.60 | 0.20 | It stores six columns for 2e6 vertices, and the peer lists only those with a payment |
| `aggregate`, a day | 0.27 | 0.20 | 0.048 | The same, and a search of each vertex's timeline |
| `cc`, a day | 0.52 | 0.45 | 0.11 | The peer is given just that day's edges. Here all times are tested, and 2e6 vertices laid out |
| `summary`, 12 groups | 0.29 | 0.19 | 0.026 | Each vertex's key and value are written as records before they are grouped |
| the first small question | 7.5 | 6.0 | | It sorts 6e7 ends of rows into timelines. Sorting, gathering and narrowing the columns have about a sixth each |

## What stands in the way

Of 135 sampled core-seconds shortly before the end, 46 are the algorithms' own loops, 24 are fresh pages, the allocator and copying, 18 are barriers and the transport, and 17 are filters and folding.
The aim is 85. Two comparisons of each stored row already run at the speed of memory, at 0.8 ns each. `leiden` alone is 24, and could shrink much only by stopping sooner, which would spend its bound on modularity.

## Not built

- **One scan for all waiting aggregates.** With timelines there is no decoding to share. Finding a window's rows and loading their columns and far ends is about a third of such a job, and the rest is its own
  expression. Twenty of the night's thirty wait for other jobs' results, so they seldom meet. That leaves about 3 core-seconds (modelled). Without timelines the gain would be larger, but there the memory for several jobs' totals is short too.
- **Reading only the segments of a window's days.** No segment has bounds for its columns, and a first load is one segment. Once the columns are cached, testing the times is 9% of `cc` in a day.
