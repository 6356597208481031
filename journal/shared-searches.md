# One search for all jobs

**Problem.** BFS and components are 118 of a night's 200 jobs. At `37d3a4b` a search was a loop of edge maps, with a barrier for each
level. A second search, by sparse pushes, took over when a model said that the first was too deep. Jobs could not share that
one, so the road graph's searches still took 1,739 supersteps. The plain programs that we use as the limit needed under half of the time.

All times here are the nodes' core-seconds for a night's searches, at `--groups 1`. The host had 32 cores and a load average of 30 to 240
from other work, so a single figure is good to about 15%, and wall times mean nothing. Supersteps, bytes and counts of work do not depend on it.

*[A later entry](cliffs.md) adds sweeps to the pull, changes when a lane turns to levels, and tries `cycles` on this search.*

## The design

Each job is a *lane* with bit sets of its own, so it has its own filter, direction and depth, and costs nothing once it has ended.
Up to 64 lanes share each barrier. In a superstep a lane does one of two things, as the nodes agreed at the last barrier.

- **Its levels are thin: it runs ahead.** One thread follows it through many levels on its node, with lists and not sets. It
  sends distances, and a vertex that is offered a smaller one goes on again. A barrier is spent on crossing between nodes, not on a level.
- **A level is heavy: it gets the superstep to itself,** and a message is a bit. Each node chooses for each lane whether to push or to pull.
  The lanes that pull have their frontiers transposed into a mask for each vertex, and read the edges once.

There is no model of depth. A lane changes its way as often as the graph does, which a rough graph needs: a chain, the core, and chains again.
When it turns to levels it forgets the distances beyond the nearest, so it never has to correct a heavy level.

| other options | why not |
|---|---|
| A thread for each job, as the limit does | It cannot use many cores for one job, and on several nodes it still needs the barriers |
| A mask of lanes for each vertex throughout (MS-BFS) | Not built. A 2-hop search would pay for a sweep, and a lane that has ended would keep its share of every word |

## Running ahead needs a horizon

At first a run was stopped only by its length. That is right for roads, and a cliff where shortcuts join distant parts of a deep graph: a node runs
through its whole part from the first offer, and again for each better one. We made three such graphs, of about 2e6 vertices, and ran 24 searches on 8 nodes × 2 threads.

A run now goes at most a *horizon* of levels beyond the nearest. That starts at 16. It is halved when some node has corrected over 8,192 distances, and more than a quarter as many as it
found. Otherwise it grows. Each cell is core-seconds and supersteps, from one run.

| | grid, 300 shortcuts | grid, 5,000 | ring lattice, 4,000 | roads, 87 searches |
|---|---|---|---|---|
| `37d3a4b` | 16.7, 409 | 8.2, 126 | 48.3, 2,049 | |
| no horizon, as in `1c8233b` | 14.6, 11 | **15.1**, 35 | 24.5, 18 | 2.9, 14 |
| it doubles, limit 4,096 | 10.5, 24 | 10.5, 40 | 14.2, 30 | 2.2, 49 |
| it grows by half | 8.6, 29 | 9.0, 43 | 11.8, 42 | 2.3, 60 |
| it grows by a quarter | 7.9, 20 | 8.3, 45 | 9.0, 44 | 2.0, 42 |
| by half, limit 1,000 | 8.9, 60 | 9.4, 47 | 13.5, 134 | 2.6, 123 |
| by half, limit 16,000 | 9.0, 20 | 9.2, 43 | 12.9, 25 | 2.1, 27 |
| **by a quarter, limit 8,192, and a cheaper visit** (`670ae94`) | 6.1, 19 | 8.2, 45 | 8.3, 36 | |

We expected doubling to do, as in TCP's slow start. But a run that was too long shows only in the next one, by when the horizon has doubled again.

## What else paid, and what did not

- **Keeping lanes in step.** A lane whose first heavy level was light by a second measure ran ahead again, found the next level heavy, and lost a superstep. It then
  missed the others' pull, and pushed. A lane that has just turned now stays with levels once more. With a push that serves masters and message slots in one
  reading, and a pushed entry priced at two pulled ones, the pushes after the barrier fell from 357 ms to 81 on one of four nodes, and the pulls rose from 507 to 626.
- **The choice between push and pull is flat.** Halving or doubling the price of a push, or moving the threshold for joining a pull fourfold either way, gave 9.9 to 11.1 core-seconds
  against 10.9. So both halves of a level share one rule.
- **Prefetching single signals** before their atomic writes gained nothing, and was removed. The time stayed on the atomic instruction, probably for lines that other cores hold.
- **Outputs** are made 64 rows at a time: distances from their bit planes, and components by filling in the giant's name and patching the rest. The second took the time
  for 26 outputs on one node from 136 ms to 51, storing included.

## Result

The median of three alternating runs at `5a9fa0b`; hyperbolic and the bytes are one run. Each cell is the night's searches + its [components](forests.md).

| 1 node × 8 threads, 5e7 edges | payments | chung-lu | geometric | rough | cnr-2000 |
|---|---|---|---|---|---|
| Phantom | 2.8 + 0.9 | 2.8 + 1.1 | 3.0 + 1.3 | 3.6 + 2.6 | 0.52 + 0.42 |
| the limit | 1.8 + 1.1 | 1.9 + 1.2 | 1.6 + 1.3 | 2.0 + 2.5 | 0.14 + 0.23 |
| ratio | 1.35 | 1.27 | 1.51 | 1.37 | 2.5 |

| 4 × 8, 1e8 edges | core-s | at `37d3a4b` | ratio | supersteps | before | peak GiB | before | MB on 16 × 2 | before |
|---|---|---|---|---|---|---|---|---|---|
| payments | 10.4 + 4.5 | 15.4 + 10.4 | **0.58** | 22 + 20 | 54 + 234 | 1.34 | 1.62 | 258 | 496 |
| chung-lu | 11.3 + 6.0 | 16.4 + 13.5 | **0.58** | 22 + 23 | 46 + 264 | 1.47 | 1.74 | 602 | 1,167 |
| geometric | 9.5 + 3.1 | 14.4 + 16.9 | 0.40 | 177 + 26 | 315 + 248 | 1.18 | 1.62 | | |
| rough | 10.7 + 9.8 | 18.4 + 72.1 | 0.23 | 37 + 29 | 307 + 701 | 1.40 | 2.34 | 245 | 2,028 |
| hyperbolic | 5.6 + 2.2 | 11.7 + 9.1 | 0.38 | 23 + 20 | 59 + 242 | 1.23 | 1.47 | | |
| cnr-2000 | 0.8 + 0.5 | 0.8 + 3.4 | 0.30 | 39 + 48 | 150 + 550 | 0.20 | 0.24 | | |
| roads | 2.1 + 1.7 | 10.7 + 25.3 | 0.10 | 25 + 34 | 1,739 + 649 | 0.40 | 0.61 | | |

We aimed at half, and **missed it on the two graphs with the largest cut.** With many filters, nearly every short row has some lane for which none of its entries
sends, so each heavy level reads most rows of mirrors to their end. Two fifths of that loop's time is waiting for masks.

At `1c8233b`, one job alone took 0.1 to 1.0 times the core-seconds of release 0.1 in 23 of 24 single runs, on payments and rough, on 1 × 8 and 4 × 8. The other was
a whole-graph search of rough on one node, at 0.41 against 0.32, which still ended sooner.

With `--memory 500MiB` on each of four nodes, which is 21 bytes an edge, no job on rough was refused. They took 15.5 + 12.4 core-seconds against 10.5 + 9.9, in one run at `16a2255`.
How busy these jobs keep 32 cores was not measured, since the host was never quiet.

The timed runs were not verified. The same binary's answers on 4 × 2 were, on roads, cnr-2000 and the four other graphs at 5e7 edges, but not on hyperbolic.
The road graph's night has 87 searches, because the filters of three remove their sources.

## What is left as it was

- **`cycles` keeps its own flood of 128 bits over `edge_map`.** It makes a tiny search from each of up to millions of vertices, and a lane here starts by filling a set the size of the graph.
- **A search with no `max_depth` reserves 16 bits for each distance,** and a skewed graph uses four. Depth is not known beforehand, and too little would fail the pass.
  Each pushing thread also has a bit for each message slot, reserved for 16 threads. Without mirrors that is two fifths of what a pass reserves.
- A thin superstep still scans the summary of a lane's frontier, which is one word for each 4,096 vertices.
