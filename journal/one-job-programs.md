# Programs for one job

*Superseded in part.* The tasks in lockstep and the restarts for wider numbers were replaced by [one program a pass](one-program-a-pass.md). The API for one job stays.

**Problem.** Every algorithm managed its own lanes, widths, number formats and footprint. PageRank's equation was in three
places behind six cases of width and precision, betweenness opened with a ladder of seven formats, and multi-source search
was written three times. The engine had six ways to communicate. The next algorithms (strong components, Leiden, shortest
paths) branch on their data, differently for each job, which hand-written lanes make very hard.

## Forms of the API

Only the last was built, so the others have no figures.

| form | verdict |
|---|---|
| Programs generic over a vector type, as in ISPC | The fastest, since lanes are computed side by side. But every condition becomes a mask, and the program still names its lanes |
| One loop for all jobs, with a closure for each vertex and lane | Closures read well, but the loop belongs to all jobs at once: `while` means "while any", and each parameter is an array |
| A future for each job, each sweeping memory by itself | Truly one job. But lanes lie side by side, so sixteen PageRanks would read the mailboxes sixteen times |
| The same, with a mailbox for each job that is interleaved for the superstep | Needs the messages twice. By our count, a fifth to two fifths more state |
| The same, with sweeps as futures that the scheduler joins | Unsound: a future that is leaked leaves the scheduler with a dangling closure |
| **A future for each job, and a sweep polls the other jobs from inside its call** | Chosen. All the closures are borrowed on one stack, and the last job sweeps for all |

Three smaller choices follow from it.

- **The footprint comes from a rehearsal on the empty graph,** and a task is then held to it. Declaring the state in a type
  would have been simpler, but says everything twice and cannot tell phases apart. The price is a third rule for authors, and
  that the coordinator runs an algorithm's code. Every pass in the tests is now checked against the state alone, without the room
  for a checkpoint that used to hide an error of half, and seven kinds of pass must come within a fifth of it.
- **A format that turns out too coarse restarts the pass,** not one sweep as before, so no program has to keep its scores clean
  for a retry. A deep graph fails in its first wave, which loses little. A pass whose last source alone is deep is done twice.
  One count of roundings now serves both PageRank and Brandes. For Brandes a term is σ(v) × paths(v, t) / σ(t). The first two
  factors are rounded at most twice for each level down to t, which the backward supersteps pay for, and σ(t) twice for each inexact
  forward superstep.
- **`gather` is gone.** Label propagation now uses the sparse push that core numbers had to themselves. That leaves `edge_map`,
  `sparse_push`, `send_to` with `read`, and `reduce`. Combining at relays went too ([why it was built](combining.md)).

## The history

A replay needs every barrier's result, and an endless PageRank kept 16 bytes an iteration for ever. A loop that tells the engine where
its iterations begin would let it forget the earlier ones, but a variable carried from one to the next would then resume wrongly, with no
sign. So PageRank's dangling rank is an *aggregator*, which only vertices can read and which therefore is not history; equal results in a row
are stored once; and a history over 512 KiB is dropped, after which the pass saves no more checkpoints. Eight endless PageRanks under
`--memory 48MiB` peaked at 25 MiB after 893,431 supersteps. A betweenness job with tens of thousands of sources can reach the limit.

## What it cost

`python benchmarks/per_algorithm.py DATA OLD NEW`, on `phantom generate --edges 2e7 --pad-bytes 0`, 4 nodes × 2 threads. Each cell is
32c87b2 → this, the median of three runs in turn. The 32-core host was shared, with a load of about 150, so processor times vary by a tenth
and wall times say nothing. These runs were not verified; the tests check the same code against the reference.

| payments | core-seconds | MB sent | supersteps | summed peak, MiB |
|---|---|---|---|---|
| BFS | 2.9 → 2.9 | 33.4 → 33.4 | 48 → 48 | 535 → 477 |
| components | 2.1 → 2.3 | 16.3 → 16.3 | 222 → 222 | 452 → 462 |
| one k | 2.4 → 2.1 | 41.3 → 41.1 | 51 → 49 | 580 → 574 |
| core numbers | 6.2 → 6.9 | 41.9 → 41.9 | 502 → 502 | 473 → 522 |
| PageRank | 14.6 → **18.3** | 930 → 918 | 53 → 52 | 705 → 708 |
| betweenness | 6.9 → **9.7** | 271 → 273 | 128 → 130 | 656 → 700 |
| the night | 36.0 → **41.8** | 1,332 → 1,323 | 1,006 → 1,007 | 908 → 869 |
| label propagation, not in the night | 9.1 → **12.9** | 316 → 358 | 5 → 6 | 632 → 764 |

| Chung-Lu | core-seconds | MB sent | supersteps | summed peak, MiB |
|---|---|---|---|---|
| BFS | 3.5 → 3.4 | 75.8 → 73.8 | 42 → 42 | 582 → 534 |
| components | 2.4 → 2.6 | 37.2 → 37.2 | 231 → 231 | 484 → 503 |
| one k | 2.6 → 2.4 | 93.3 → 93.0 | 26 → 26 | 678 → 682 |
| core numbers | 8.1 → 8.1 | 115 → 115 | 689 → 689 | 496 → 567 |
| PageRank | 19.3 → **22.3** | 2,181 → 2,155 | 53 → 52 | 752 → 774 |
| betweenness | 9.0 → **11.5** | 597 → 600 | 102 → 102 | 740 → 766 |
| the night | 46.3 → **52.3** | 3,088 → 3,070 | 1,145 → 1,144 | 1,020 → 988 |
| label propagation | 13.0 → 12.7 | 328 → 310 | 5 → 6 | 779 → 784 |

Tables have since been made to empty the pool of freed arrays, which we take to be core numbers' extra memory. That was not measured again.

**Bytes, supersteps and the night's memory held. Its processor time rose by 13 to 16%, which is more than noise.** We had guessed
that a closure for each vertex and job would add 4% to PageRank. In `perf`, its sweep went from 744 samples of about 6,900 to 2,667.

| tried | PageRank's sweep, samples | betweenness's two |
|---|---|---|
| 32c87b2, sixteen lanes in vector instructions | 744 | 534 |
| the first form | 2,667 | 1,900 |
| loading the next run ahead, and no unpredictable branch | 2,185 | 1,246 |
| rounding with integer instructions, and no atomic write to a set's summary | 1,769 in the larger of its two copies, from 1,912 | 1,068 |
| runs of 512 or 2,048 vertices in place of 128 | 1,767 or 1,729 | 978 or 1,042 |

What is left is about 90 instructions a visit. Most reload a container's pointers and check its pass and bounds, because the compiler cannot
prove that a store leaves them alone. Collecting a word's messages on the stack and storing them together should let it hoist those. That was built
[later](one-node.md). Components first lost a third to page faults, as each job made its own fields; a pool of the pass's freed arrays won most of it back.

| lines of code | Ligra | before | now |
|---|---|---|---|
| BFS | 29 | 104 | 36 |
| PageRank | 66 | 252 | 93, and 43 to answer many dampings at once |
| betweenness | 103 | 180 | 55 |
| components | 40 | 164 | 95 |
