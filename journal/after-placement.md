# The kernels, once communities were together

*Superseded in part.* The nightly batch now runs on [primitives of its own](one-program-a-pass.md).

**Problem.** [Placement](placement-of-vertices.md) made two thirds of the payments graph's edges local, and PageRank got no faster.

Figures are core-seconds for the standard night's 40 PageRank jobs on 8 nodes × 4 threads. A throwaway script took them from
the kernel's counts, and did not verify the answers; `phantom bench --jobs FILE` runs the same jobs. Those
from the development host are single runs beside other work, and repeat to about 20%.

## What was in the way

| commit | change | core-seconds, development host |
|---|---|---|
| 86f550f | vertices placed by hash | 164 |
| fcc9d8a | communities together | 124 |
| 0618c7a | frontiers sampled with an odd stride | 82 |
| 8ed2aaa | communities kept whole in a node's numbering, longer pieces, and ten supersteps [fewer](pagerank-lanes.md) | 68 |

- **The engine pushed when everyone was sending.** It weighs a frontier from every eighth word of its bit set. The loader had begun
  to sort vertices by degree within windows of 1,024, so every other sample was a window's heaviest word, and pulling looked
  several times as dear as it is. The answers were right, and only a profile showed it. The stride is now 7.
- **The node's own numbering undid the loader's work.** A node dealt its owners from its eight shards one by one, to put all hubs
  side by side. Runs of 1,024 (1816a4b) still cut every community in eight. Joining whole shards would have scattered the hubs,
  which a bottom-up search wants first in each list. Runs that double (64, 64, 128, …) do both.

## Fusing the vertex loop into the pull: built, and removed

We counted an iteration's memory traffic by hand, and found a third of it in writing each vertex's sum and reading it back. So we
built a superstep that hands each sum to the program as it is pulled (74f90c9, 4cbdd6d). It needs a second outbox, since neighbours
still read the old values. Three alternating runs on an idle 32-thread EPYC of the third generation:

| | batch, s | core-seconds | summed peak RSS, GiB |
|---|---|---|---|
| separate, a456d14 | 6.44, 6.22, 6.18 | 157, 151, 151 | 3.22 |
| fused | 6.11, 6.12, 5.79 | 147, 145, 143 | 3.53 |
| fused, and writing past the cache | 5.91, 5.77, 5.80 | 144, 141, 140 | 3.53 |

The last row's change was never committed. We had predicted a quarter, and got 5%, which is under 2% of the night, for 9% more memory and 200 lines. It went in 9d1715d.
The count was wrong to weigh all bytes alike. Those that are read in order are cheap, and a profile on that host put 37% of
the time in the two loops that read neighbours at random, against 12% in the vertex loop and the inboxes that it reads.
The first version was no faster at all: visiting a vertex between two pulls hid from the prefetcher that state is read in order.

## Smaller things

| tried | result |
|---|---|
| Testing eight senders at a time with a vector gather (0b609ee) | Kept. 2.7 ns an edge became 1.7 in a loop of its own, and searches and betweenness each lost about 2 core-seconds |
| Making sixteen outputs in one sweep, and keeping betweenness's arrays between sweeps (bf1d8da) | Kept. Making the searches' rows went from 3.1 core-seconds to 2.3, and clearing betweenness's pages from 9.5 to 1.8, though that figure swings with the host |
| Building for AVX-512 | 167 core-seconds, and 167 without |
| Binding each node to four processors | The night's batch took 17.0, 13.0 and 11.5 s, against 14.4, 12.5 and 11.0 unbound |

## What is left

On that idle host a night is about 110 core-seconds of load and 320 of batch: PageRank 150, cores 70, betweenness 70, searches 27
and components 16. Nearly nine tenths of the processors are busy throughout the batch. The largest single cost is **reading a
neighbour's cache line at random**, for the edges that leave a community. Most of those go to a few thousand hubs, and sweeping
the senders in order into hubs' sums would avoid them. We estimated that at 2% of the night, and did not build it.
