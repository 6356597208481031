# Peeling many filters at once

This supersedes [core numbers again](core-numbers.md), and what [components and core numbers](components-and-cores.md) says of cores.
[Finishing the highest cores on one node](gathering-cores.md) was tried later, and removed.

**Problem.** At 37d3a4b a night's 26 `kcore` jobs took ten passes and about seven times the processor time of a plain
program that peels one filter a thread. Core numbers were an h-index iteration with a histogram for each vertex: a byte for
each end of each edge, and a miss in the cache for each update. We had chosen that for its few supersteps, since plain peeling
takes a barrier for every step of every cascade. We wanted the work of peeling and the supersteps of the iteration.

Times are the nodes' core-seconds on a 32-core host with a load of 60 to 200, where they vary by a quarter. So builds were
run in turn, and wall times mean nothing. To repeat a cell, submit the `kcore` lines of a generated night with `--groups 1`.

## The design

- **A lane is a filter.** It peels through k = 1, 2, 3, … or straight to the next k that a job asks for, and answers each job on the way.
- **A lane has a byte and two bits a vertex.** The byte is the lowest of the degree, and a hub keeps the rest elsewhere. A removed
  vertex's rows are read once, and tested eight entries at a time against the bits, which fit in a core's own cache.
- **Only the first count of the degrees is shared,** 32 filters to one reading of the edges. After that, lanes remove a vertex at
  different times, so each runs on a thread of its own, and they share only barriers.
- **Cascades run on within a node.** A lone node goes through many cores in one superstep.
- **Lanes leap while barriers dominate.** Any subgraph that contains the k-core can be peeled to it. So a lane leaps over a band of
  cores, and a copy goes through the band, at the same time as up to 63 others.

The plain program keeps only a bit a job for one k, and counts a vertex's neighbours again whenever one has left. **We did not
build that.** Across nodes a recount has to ask the mirrors, a hub would be recounted in every thin superstep, and it gives no core
numbers, so it would be a second kernel. Eleven bits a filter is the price of having one.

## Supersteps against work

A leap removes its band's vertices a second time. Each cell is supersteps, then core-seconds, for the night's nine core-number jobs
at 5e7 edges on 4 nodes × 4 threads.

| | payments | Chung-Lu |
|---|---|---|
| the h-index iteration, in eight passes (37d3a4b) | 596, 21.1 | 738, 25.4 |
| peeling with no leaps | 562, 7.9 | 2,208, 13.4 |
| a leap from each finished core, from the 8th on, with 8 lanes a filter | 238, 9.4 | 394, 13.0 |
| the same from the 2nd on, in narrower bands (e88430f) | 241, 10.6 | 532, 15.6 |
| a leap in every superstep that has time to spare, at 2¹⁶ entries a thread | 555, 6.4 | 753, 9.3 |
| the same at 2¹⁸ | 246, 7.6 | 457, 10.6 |
| the same at 2²⁰ | 155, 9.8 | 408, 12.6 |
| at 2²⁰, and bands leap too, in 32 lanes | 165, 9.7 | 359, 13.4 |
| the same in 64 lanes | 149, 9.8 | 218, 14.2 |

Rows without a commit were settings of a build, and the last five have other gains too. Without leaps, a quarter of Chung-Lu's time goes to waking threads.

**The first design was worse for a lone job than what it replaced:** 496 supersteps on Chung-Lu against release 0.1's 166. It waited for each leap
to end before the next. It need not, since the copy can finish the leap by itself. And the cores just below the last have the longest
cascades, which nobody can foresee, so a band now gives away part of itself as well. That job takes 141.

**A fixed rule leaps where it should not.** The geometric graph has few cores and each is heavy. At 2²⁰, leaps took its night at 1e8 edges
from 310 supersteps to 221, and from 10.8 core-seconds to 21.2. At 2¹⁸ it was 270 and 12.5. But on 16 real machines a thin
superstep took 9 ms alone and up to 35 beside other passes, and this pass was the night's longest. No constant suits both. So each barrier
carries the wait of the last node to reach the one before, and lanes leap while recent supersteps have had less work than that
time is worth (667aa38). Timing thus decides which bands there are, and never an answer.

**Checkpoints leave the bands out.** Otherwise their lanes would have to be reserved even on one node, which never leaps, in case
a pass moved there. Now 16 are reserved on several nodes, and the rest is spare memory. After a resume a filter starts again at its
lowest unfinished band, without the vertices that are known to be below it.

## The inner loops

Profiles of the payments night on 1 × 8, in samples of 2 ms, each beside its predecessor:

| change | before | after |
|---|---|---|
| count 32 filters in one reading, not 16, with the masks fetched ahead | 413 | 201 |
| compare 64 degrees with k by `movemask` | 126 | 80 |
| read scattered rows through a rolling prefetch of whole rows (`Lists::for_whole_rows`) | 743 | 538 |

The old prefetch asked for a row's first 32 bytes or so, from a place after the start of its first group. A third of the time in rows
was spent waiting for the rest. **Our wrong guess** was that skipping the rows of vertices with no neighbour left would be the
large gain. The profile did not show it.

Notes to other nodes were varints. Packed eight at a time, with the repeats apart, Chung-Lu's night at 1e8 on 4 × 8 sent 320 MB where
it had sent 409, though with somewhat fewer leaps.

## Result

All 26 jobs, at 893a45c against 37d3a4b. The first column is the median of three runs, and the others are single runs.

| | 1 × 8, 5e7: core-s | 4 × 8, 1e8: core-s | peak GiB | supersteps | 16 × 2, 1e8: MB sent |
|---|---|---|---|---|---|
| payments | 18.5 → 4.6 | 52.6 → 21.4 | 2.40 → 1.49 | 663 → 275 | 738 → 212 |
| Chung-Lu | 16.2 → 4.3 | 66.4 → 32.1 | 2.55 → 1.83 | 877 → 396 | 1,715 → 572 |
| geometric | 18.1 → 4.0 | 37.9 → 14.3 | 1.92 → 1.12 | 478 → 277 | 44 → 18 |
| rough | 17.7 → 5.3 | 61.1 → 22.3 | 2.85 → 1.56 | 589 → 331 | 704 → 180 |
| cnr-2000, at its own size | 1.0 → 0.3 | 1.6 → 0.7 | 0.28 → 0.20 | 408 → 37 | 2 → 1 |
| roads, at its own size | 2.6 → 1.0 | 3.2 → 1.8 | 0.59 → 0.32 | 71 → 18 | under 1 |

Between those runs the plain program took 2.6 to 2.7 core-seconds on payments, so we are at 1.7 times that. The old supersteps are the sum
of ten passes, which could overlap. A chain of two million vertices on four nodes takes 37 supersteps, where release 0.1 took 244,218.

With `--memory` summing to 20 bytes an edge, Chung-Lu at 1e8 on 4 × 8 was still one pass, of 457 supersteps and 31.9 core-seconds. At 14 bytes it
was three passes, of 648 and 32.6.

## What is left

- **A cascade takes a barrier each time it crosses nodes.** Placement keeps chains together. If a graph is left where its ids hash to,
  a chain takes supersteps in proportion to its length.
- **A leap's cost is not known beforehand.** One that passes the highest core removes all that is left, and so does its band. A lone
  job on the geometric graph thus takes as much processor time on 4 × 8 as in release 0.1, and a quarter of it on one node.
- **One k alone gains nothing** over release 0.1. Its time is the first count, which reads 32-bit masks to use one bit of each.
- We did not measure how busy one large node is, since the host was never quiet.
