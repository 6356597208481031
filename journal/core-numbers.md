# Core numbers without a barrier for each peel

*Superseded.* Core numbers are [peeled again](peeling.md), in bands that share their barriers.

**Problem.** [Peeling in windows](components-and-cores.md) took 350 supersteps for one of the night's jobs and 1,065 at 1e9 edges.
It was a fifth of the night's processor time, and most of the time at 1,000 nodes. Its profile was flat, so tuning would not do.

Times are the nodes' core-seconds on 8 nodes × 4 threads of a busy 32-core host, where they vary by a quarter. Supersteps and bytes
do not. To repeat a cell: `phantom bench --pad-bytes 0 --jobs FILE`, with `--model` or `--data`.

## Counting before building

We had rejected the h-index iteration on paper. A 130-line model (`core_model` at 2bfa93b, 2e7 edges) counted it instead, and
everything between it and peeling: a vertex announces its bound only while that is below a *ceiling*. Each cell is rounds, then
updates that change a neighbour's counts, for each end of an edge.

| ceiling | payments | R-MAT | Chung-Lu |
|---|---|---|---|
| one above the least bound: peeling | 759, 0.49 | 658, 0.47 | 1,636, 0.50 |
| none: the h-index iteration | 100, 2.07 | 58, 2.67 | 58, 1.81 |
| rises 5% after each light round | 161, 0.78 | 143, **1.66** | 149, 0.73 |
| looks ahead, and lets in what keeps a round light | **247**, 0.72 | 112, 0.65 | 184, 0.77 |
| rises 5%, and in a busy round the higher levels wait, unless they are low | 165, 0.72 | 155, 0.65 | 149, 0.73 |

So the plain iteration has the fewest rounds that any such schedule can have, for four to six times the work. The last row gets
most of its gain for half as much work again as peeling. That is what we built.

**We built the third row first**, rising by 10%, with our eyes on payments. It was not committed. On Graph500 scale 24 it took 129
core-seconds and 3.7 GB, against the windows' 42 and 0.9. R-MAT has dense shells that collapse all at once. A ceiling that had jumped 15 levels past one made the whole
shell fall again and again, and in the model lowering it a round later came too late. Each node now looks at what its vertices are about to say, which
needs no barrier, and holds back the higher levels.

## What it needed from the engine

- **Words that do not merge** (`tell`). With up to 255 levels in play, a lane for each is too wide. A fall is two bytes, and only equal
  falls on one line merge, after a radix sort. We had feared gigabytes. It sends less than the windows did.
- **A counter for each level** (`Table`), so that a vertex never reads its neighbours again. At four bytes each they took 2.3 GB on
  Graph500, more than the windows' 1.5 (aa2cb7c). They are now only as wide as the vertex's degree needs.
- **Cascades within a node.** We had dismissed these, since under hashing one edge in eight is local. Then
  [placement](placement-of-vertices.md) made it two in three. The night's supersteps, by the edges that a node may visit between
  barriers: 1,001 with none, 718 with 65,000, 648 with 260,000 and 578 with a million. One thread did that work, so we stopped at half a
  million ([since changed](one-node.md)). At first a cascade also let the waiting levels speak, which cost R-MAT 28% more bytes (ba5c6f5).

## Result

Windows at 2bfa93b and this at 541550d, both with placement, in turn three times: the median, then the worst.

| | supersteps | core-seconds | MB sent | state, MB |
|---|---|---|---|---|
| the night's 8 decompositions | 2,827 → 660 | 69 (74) → 35 (42) | 422 → 312 | 2,301 → 822 |
| Graph500 scale 24 | 474 → 212 | 42 (45) → 26 (35) | 898 → 711 | 1,472 → 1,114 |
| Chung-Lu, 1e8 | 986 → 159 | 21 (23) → 13 (16) | 345 → 330 | 997 → 408 |

Single runs of slightly earlier builds: payments at 1e9 took 177 supersteps, a path of 20,000 vertices 2,804 where it had taken 10,003,
and a grid of 1,500 × 1,500 took 654 where it had taken 1,501. On one node of 32 threads Graph500 is no faster than before: 2.4 s against 2.2.

## What is left

**We hoped for three times less processor time, and got 1.6 to 2.** The estimate of 25 ns an update counted the update alone, which does
take 16 to 23. The night's 2e7 announcements also read 1.4e9 entries in about 1e8 short rows, each a miss in the cache. Testing entries
eight at a time gave about 7%. We also guessed that the processor would not let a load pass a store whose address was unknown. A ten-line
test ran such a loop at 1 ns an entry, so we left the loops alone.

**A cascade that crosses nodes still takes a barrier for each crossing.** On payments the innermost core collapses slowly, and that thin
tail is a third or more of the supersteps. A path still takes supersteps in proportion to its length.

**One k** is peeled as before, eight jobs to a pass, for 10 of the night's core-seconds. Lanes of 16 bits would take sixteen jobs and might
halve that, but a hub's count overflows them and would need a second way to count. We did not build it.
