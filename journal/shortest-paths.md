# Betweenness: sixteen sources a round, along shortest paths only

*Superseded in part.* The design stands, but its figures, its inner loops and its use of memory have changed: see [a cheaper level](gathering-paths.md) and [what it keeps](room-for-paths.md).

## The problem

At `37d3a4b` betweenness was most of a rough night, and the pass that every cluster waited for. The 20 jobs of
[the rough night](rough-night.md) took 11,500 supersteps. A search deeper than 31 levels started again in `f64` at half the width, a lane
that had ended made every later superstep copy its last dense level, and every level sent all its lanes down every message slot that it touched.

## The design

`engine/src/paths` runs sources in *rounds* of sixteen, whatever their jobs and filters. `algorithms/src/betweenness.rs` has the equation.

| choice | why |
|---|---|
| One `f64` for each vertex and lane | Nothing starts again. Counts travel exactly, and the 24 heaviest levels pass back 32 bits, so the error does not grow with depth. `formats.rs` has the proof |
| A level is a list of vertices, each with a bit for each lane | A thin level costs what it holds, and an ended lane costs nothing |
| Edges are tested on the bits first, from the side that has fewer | A quarter to a half of the entries that are read lie on a shortest path in some lane, and only those touch numbers |
| Before a heavy level its targets ask for the slots and lanes that they want | It takes a barrier. The backward pass reuses what came, and so needs none |
| A lane that is about to take in the graph waits for the others | Lanes share the reading of edges only if their dense levels coincide |
| What is deep and thin is finished as a *tail*, with a barrier only to cross between nodes | This is [the cascade](deep-searches.md), now part of the one Brandes. Its vertices have exponents of their own, so it also serves where counts outgrow an `f64` |

## Figures

The betweenness jobs of the standard nights, by `submit --wait --groups 1` on one host. Each figure is one run, and **the host's load average
was 100 to 280 on 32 cores**. Core-seconds varied by a quarter between runs of one build, and times mean little. Counts are reliable.

The scheduler took the starved cores for idle ones, and cut these jobs into several passes that ran together. So there are two figures for
this design: *as dealt*, at `afa0255`, and *in one pass*, with that cutting turned off.

| | core-s: `37d3a4b` | as dealt | in one pass | peak GiB: `37d3a4b` | as dealt | in one pass | supersteps: `37d3a4b` | in one pass |
|---|---|---|---|---|---|---|---|---|
| payments, 5e7 edges, 1 × 8 | 12.4 | 13.6 | 11.8 | 0.75 | 2.0 | 1.0 | 258 | 104 |
| chung-lu | 10.5 | 16.5 | 15.5 | 0.72 | 2.0 | 1.0 | 212 | 89 |
| geometric | 13.2 | 13.3 | 11.4 | 0.73 | 2.0 | 1.0 | 352 | 131 |
| rough | 76.5 | 26.4 | 30.8 | 1.2 | 3.7 | 1.5 | 11,338 | 1,412 |
| cnr-2000 | 2.2 | 0.9 | the same | 0.14 | 0.17 | the same | 1,002 | 294 |
| payments, 1e8 edges, 4 × 8 | 34.8 | 44.0 | 35.8 | 1.8 | 5.9 | 2.4 | 286 | 143 |
| chung-lu | 44.1 | 61.8 | 50.3 | 1.9 | 6.1 | 2.4 | 226 | 106 |
| geometric | 28.0 | 33.0 | 22.2 | 1.6 | 5.1 | 2.2 | 350 | 155 |
| rough | 271 | 89.0 | 76.4 | 3.2 | 8.3 | 3.0 | 11,470 | 503 |

- On 16 × 2 at 5e7 edges, as dealt, it sent 406 MB on payments, 980 on chung-lu and 789 on rough. `37d3a4b` sent 1,226, 2,829 and 4,653.
- On a road graph of 1.5 million vertices, on 4 × 8, it took 297 supersteps and 33 core-seconds, against 3,278 and 56.
- The plain program that is our limit took 4.2 to 4.9 core-seconds on payments and 12 to 18 on rough, in the same hours.

**So the cliffs are gone, bytes are about a third or less and supersteps half or less, but on shallow graphs it saves no processor time and takes
more memory.** It is about twice the limit, where the aim was 1.6 times. On chung-lu it seems to be slower than `37d3a4b`.

The reason is the `f64`. Sixteen of them are two cache lines where the limit has one, and a third of the time goes to a loop that only waits for those
lines: loading them 20, 64 or 160 terms ahead, or into the second cache, changed nothing. Rows of 32-bit numbers would need each sum to be
complete before it is stored. Between nodes that means holding all of a level's messages, and reserving memory for the worst such level would
narrow the passes of just those graphs that need a cluster. We did not build it. It is the next thing to try.

## Tried

**Recording the shortest-path edges, so that the backward pass need not look for them.** The limit does so. It was built (`c29ed6e`) and then removed
(`98172c5`). These are the threads' own processor times for the edges within a node, in one build with a switch, at 5e7 edges on 1 × 8.

| | forward + backward, core-s: recorded | found again | peak GiB: recorded | found again |
|---|---|---|---|---|
| rough | 9.8 + 4.4 | 9.2 + 6.7 | 1.82 | 1.51 |
| chung-lu, where the record had room for under half | 4.7 + 4.1 | 4.5 + 4.4 | 1.33 | 1.02 |
| roads, likewise for a ninth | 3.3 + 2.3 | 2.9 + 2.7 | 0.59 | 0.57 |

Testing an edge's bits is cheap beside adding along it. On these machines the first touch of a gigabyte costs two core-seconds, which took back
a third of what rough gained, and a short pass pays that for fewer rounds. Only the record of message slots stays.

**Claiming a line before writing it.** A plain prefetch gets a shared copy, and the write then waits again for other cores to drop theirs. With
`prefetchw` and one call inlined, adding fell from 9.4 to 5.5 times the time of the scan beside it, which had not changed.

**When to turn to tails.** Rough took 1,334 supersteps on 16 nodes, and a trace of them showed three faults. The share of paths that cross between
nodes divided one level's messages by the next level's vertices, so a source that started late made it 650,000 and it took 50 levels to decay.
Tails waited 16 levels even after the dense region was behind them. And a step back took a barrier although none of its edges had crossed. Without
these it takes 533. A lane's next frontier is now guessed from its growth, because by the time its weight is known the dense level has been sent.

**Three walks of a tail instead of five.** A vertex must know how many neighbours to wait for. It can count the nearer ones while distances are
corrected, since each of them offers its final distance exactly once, and the further ones while it sends its paths. Nine jobs on
roads fell from 41 to 30 core-seconds. Walking a tail depth first, or in the order of its rows, gained nothing.

## Left as it is

- A job ends with its round, so it may wait for a stranger's deeper search in that round, though never for a later round.
- A tail takes 41 bytes for each vertex and lane, and one thread for each lane and node. With no spare memory a road graph's tails run one at a time.
- On one node a thin level runs on one thread, so a road graph keeps about two cores busy.
- When lanes begin or cease to wait, one thread merges the waiting frontiers. That happens at most twice for each lane of a round.
- The footprint allows for searches that never share a level, which is 96 bytes a vertex for the lists of levels. Shallow graphs touch little of it.
