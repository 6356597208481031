# The load at the real size

## The problem

[The tenth](the-tenth.md) loaded in 116 s at best, of which its 41 bytes an edge alone take 90. One machine got a third of a share. And nothing had run at
3e9 vertices and 6e10 edges, on 128 machines with 24 GiB of memory and 24 GB of disk.

Unless it says otherwise, a figure is one run of `benchmarks/load.py lifted:2e8:0 --flag=--vertex-count=1e7 --nodes 16 --threads 1 --slots`, on four cores of a busy host.
Bytes and slots repeat, and core-seconds vary by a tenth. **Figures for the real size are arithmetic.**

## What reading the code found

| at the real size | now |
|---|---|
| A node's 9.4e8 ends name about 5e8 vertices, so ghosts save little. They came in three sections, 6.4e8 in all, at 16 bytes each | Two sections, since a dictionary that was made for its keys need not leave room to grow. And 10 bytes each: see below |
| **The disk would have filled.** Saved edges were kept if the disk had twice their *spilled* part free. The rest was spilled later, beside the shards: 22 to 25 GB | All of them count, so they are dropped at this size. A machine that is lost during that load costs a second reading |
| A cell of the line had 91,000 vertices, because all cells' weights went through a barrier. Refinement moves a vertex to anywhere in its neighbours' cell | Cells keep 4,096, and only the last cut uses coarser ones. Not measured |
| A shard is 350 MB, and a read from another node was hedged after 1 s. So groups would have fetched each from both holders | A blob comes in slices of 4 MiB, and only a stall is hedged |
| The busiest hub has 7e8 links, where the mean node has 8.8e8. Its shard takes up to 2.7 GB, and travels alone | **Not mended.** We guess that it costs 40 s. Weighing hubs by their links would give all other nodes 1% more slots for the whole night |

No number overflows. Tests now stretch a small graph's ids and locations over 32 bits.

## Ghosts in order

A ghost cost 63 bits for its key, 29 for its rank and degree, and 32 for its location. Keys are now sorted, and sent as an Elias-Fano list. Wide keys are sorted
by their shard's hash, which can be undone, so the bits that chose the shard are not sent either. Ranks go in that same order, so the replies ascend too.
The edges still name ghosts in order of arrival, and values are put back in that order as they come. Rewriting the edges would have written spilled ones twice.

| without `--vertex-count` | MB before | after |
|---|---|---|
| reading, registering and ranking | 1,058 | 773 |
| the probe, with the fetch of ranks | 348 | 156 |
| the whole load | 6,175 | 5,712 |

The sort costs about 4 of 115 core-seconds. At the real size it should save 5.5 bytes a ghost, which is 3 GB a node. String ids are not sorted.

## Parts within bounds, and refinement to the end

A part could be 2% too heavy and any amount too light. The lightest has the fewest ties to anyone, so it drained into all the others. Those were then
full when the finest level began, and that level does most of the work: the share of the weight within parts goes 0.42, 0.63, 0.73, 0.76 in its first four rounds.
The tenth's two runs reached 0.56 and 0.61, and the first had 7% more slots on its fullest node.

Now a part also holds back those who would leave, quotas are checked against the moves that they really allow, and the coarse levels get a third of the finest's slack.
Refinement goes on while a round gains 1.5% of the cut.

| | slots | the emptiest and fullest node's vertices | their slots |
|---|---|---|---|
| before, without `--vertex-count` | 15,520k | 0.78, 1.07 | 0.79, 1.09 |
| bounds of 2% above and 4% below, four rounds | 13,507k | 0.97, 1.05 | 0.78, 1.05 |
| eight rounds | 13,443k | 0.97, 1.05 | 0.77, 1.05 |
| **1% on coarse levels and 3% on the finest,** until settled | 13,419k | 0.96, 1.06 | 0.78, 1.05 |
| on 128 nodes, before | 28,876k | 0.74, 1.11 | 0.73, 1.16 |
| on 128 nodes, now | 28,782k | 0.83, 1.09 | 0.75, 1.14 |

So more rounds gain little at this size. They matter where the start is worse: with 10 arcs a vertex, eight rounds went 0.30, 0.41, 0.50, 0.56, 0.62, 0.65, 0.68, 0.70.

**Slots are not balanced by themselves.** A part that is rich in dead ends and islands has few. Moving borders to even them out would shift every later part, and
a community lies scattered within its part.

| also tried, with switches that were not committed | slots |
|---|---|
| four rounds of clustering in place of seven, which saves 115 MB | 13,706k |
| ten, for 100 MB more | 13,421k |
| 10 arcs a vertex in place of 16, which saves 100 MB | 15,773k |
| 32 arcs and five rounds of clustering on coarse levels | 13,416k |
| 32 arcs, and `INERTIA` of 300 | 13,452k |
| clusters eight times as heavy, to imitate a larger graph | 13,905k |

The last reached 0.75, so it does not explain the tenth's 0.6.
