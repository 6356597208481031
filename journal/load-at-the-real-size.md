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
| The busiest hub has 7e8 links, where the mean node has 8.8e8. Its shard takes up to 2.7 GB, and travels alone | **Not mended:** see below |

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

## Giant hubs

A vertex's weight stopped growing at 32 times the mean degree, since other nodes do a hub's work in a pass. But the load and every layout wait for the hub's own node,
which on 128 nodes had 1.45 to 1.71 times the mean of the edges' ends. By our arithmetic that is 40 s at the real size, and leaves the load no room to build its layout
while it stores its shards. Weighing every hub in full would load all other nodes for the whole night. So in 483f62f8 only what a hub has beyond 0.15 of a node's edges counts, and all of those together
displace at most 1.5% of the graph. Degrees count repeated rows, so a hub whose edges repeat less than the others' is weighed too lightly.

| 1e8 edges on 128 nodes, two seeds | the fullest node's ends, against the mean | its slots | all slots |
|---|---|---|---|
| before | 1.66, 1.57 | 1.24, 1.23 | 14,695k, 14,756k |
| 483f62f8 | 1.23, 1.21 | 1.22, 1.23 | 14,663k, 14,584k |

One pair of runs on 96 nodes, which also counted a job's layout, was mixed: ends went from 1.34 to 1.25, and slots from 1.24 to 1.37.
**So it was removed** before the run of the real size, and is worth trying there.

## Quick nodes read more

In the tenth, fifteen machines waited 7 to 18 s for the slowest reader. In the first try of the real size, one machine of 128 made the reading take 123 s.

| option | |
|---|---|
| The coordinator hands out splits on request | It would have to know what each node has opened, through the loss of nodes and of itself. Every node would need the whole plan, and would compare its copies of all files |
| Register ghosts without waiting for the slowest | It would still have all of its own to send afterwards |
| **Three quarters of the splits have a second reader** | Nodes say at a barrier what they have opened, and work out one deal. That also settles what a later attempt goes on from |

Only the last was built. The first node to open all of its splits calls for a new deal, twice at most. Its call is a whole batch of 32 KiB, because a small one may wait at a relay.
A full dictionary no longer ends the round, or the quick nodes would wait there.

With half of the splits shared, one of four nodes was stopped for 30 ms in every 60. Of 8e7 rows it read 10.2 million, and the others 21.2 to 25.6. They ended within 0.3 s of each other, after 11.6 s.
It has not been timed against the old build, or on real machines.

## Why the peak rose

[A leaner load](leaner-load.md#on-a-quiet-machine) left the summed peak a tenth above 4da87425's with integers, and two thirds with UUIDs. `benchmarks/load.py` now gives each phase's peak.
On 2e7 rows of payments and four nodes of two threads, in MiB:

| | 4da87425 | now | of which by the end of the reading |
|---|---|---|---|
| integers | 516 | 502 | 332 |
| UUIDs | 565 | 672 | 561 |

So the rise with integers does not show at this size, and we did not find it. With UUIDs it comes during the reading, before any sorter exists. We put it down to [the dictionaries of strings](string-ids.md):
each node holds nearly every id, at about 75 bytes, and then keeps them packed for another attempt. That is also what halved the load's time. It is bounded by `--memory`, and is not mended.
