# Hunting for cliffs

**Problem.** [Random nights](rough-night.md) cost two minutes each, so only 72 of 200 had been run, and the cliffs that they had shown were not mended.
This entry is about the benchmark, and about every algorithm but betweenness.

All figures are from one host that others were using, at a load average of 20 to 80. Its speed drifted by a third within a minute. So each build had a loaded
cluster of its own, and they took turns three to seven times, as in `benchmarks/per_algorithm.py`. A figure is the median of those turns, in the nodes' core-seconds
unless it says otherwise. Differences under 5% mean nothing.

## A cheaper night

We had guessed that the time went on the batches. Timing each step of two nights showed that it did not:

| seconds on 8 cores | drawing and writing | loads | batches | downloads | comparing | in all |
|---|---|---|---|---|---|---|
| seed 100, size 5e5, 200 jobs | 1 | 3 | 21 | 3 | 14 | 45 |
| now | 1 | 1 | 7 | 1 | 0.4 | 11 |
| seed 101, size 2e7 | 45 | 37 | 12 | 3 | 19 | 117 |
| now | 11 | 30 | 8 | 5 | 2 | 57 |

The first run of seed 100 was also an outlier, and was repeated.

- A rival is stopped at 1.5 times the tested side's time, and not at 20. It cannot then be the quickest, so no verdict changes. A ratio of 0.67 now means "at most".
- Three jobs' results are compared, by DuckDB. **That is a weaker check of answers** than every row of every job, which filled a disk. `--compared 400` restores it for the jobs that a rival gets to.
- The graph is drawn once for each size, and written by several threads. A night grows in one step where it took up to three.

What is left is mostly the loads. Running `--no-sharing` on the tested side's cluster would save one in five. We did not, because a warm cluster would make false outliers, and each of those costs six loads.

## Many short searches on small nodes (seed 5400)

A trace of each superstep showed two costs. Running ahead took 30 ns for each entry, and most of what it found was then forgotten. And three levels of each pass read nearly every row to its end,
through a kernel that is built to leave rows early.

| change, for 200 searches on 8 × 1 | against the build before | kept |
|---|---|---|
| A pull **sweeps** a block of rows whole, if the block before would have been cheaper that way | 0.83 to 0.88 | yes. Also 0.8 on cnr-2000, and 0.9 on payments and chung-lu |
| The nodes remember the nearest **heavy level** that any has seen, and none runs beyond it | 0.87 | yes |
| A level that has doubled is heavy at an eighth or a 64th of the weight | 1.08 | no. The roads' searches also went from 25 supersteps to 35 |
| One that has tripled is heavy at a quarter, and a search stays with levels while they grow by a quarter | 0.90 | yes, with fourfold for both. Without its second half it was 1.15 times dearer |
| Turn to levels at once if the heavy one is two away | 0.97 | no |

Together they take 0.71 of the core-seconds of `481b9b3`, and 0.79 s against release 0.1's 0.77. The passes still run one after another on one host. We left that rule, since it is what holds the peak of memory.

**The third gain made a cliff of its own.** On a row of 500 hubs with 4,000 leaves between each two, every level of leaves was suddenly wide, and one search took 2.4 times as long.
The rule now applies only once a run has something to offer another node, since only then can its work be undone. And a node that has found nothing beyond the heavy level does not read its distances
in order to forget them. That graph's search is back to where it was.

## What the hunt found

We ran 40 random graphs of size 4e6 with a batch of each of four algorithms. Then we ran five graphs that were made against the code, with 15 batches each: a giant hub, a grid, a power law,
the row of hubs, and chains whose placement is spoilt by merchants that the filters remove.

| night | cause | mend | before → after | the quickest rival |
|---|---|---|---|---|
| 12 k-cores of chains, 8 × 1 | A k above most degrees had every vertex tell its neighbours, though none remained | While a lane is about to lose most of its rows, the degrees of the rest are counted again | 1.50 → 0.85 | 1.11 |
| 20 PageRanks whose filters keep very few, 8 × 1 | Each step packed every message slot, even one that carries no lane | Only live slots are packed | 1.11 → 0.51 | **0.20** |
| 24 `degree` jobs, 1 × 8 | A pass trimmed the heap three times, and 35% of its time was the kernel interrupting threads for that | It trims only if much is free | 1.15 → 0.55 | 0.37, in more wall time |
| 24 `scc` jobs, 4 × 2 | They no longer share supersteps, and each began by counting all its edges twice | The giant component is taken first, with both searches at once | 2.55 → 1.81 | **1.45** |
| seed 7000, size 2e7, 15 jobs | The load's probe, on a smaller sample, saw 7 agreeing pairs where it wanted 8. The graph was not placed, and the night sent 65 times the bytes | Twice the sample, and half the margin | 20.6 → 6.6 | 12.1 |

- The first mend of k-cores (`048d91f`) looked only at jobs without a filter, and missed those whose filter removes the neighbours. Recounting more eagerly gained nothing on the standard nights, and
  cost 14% on payments when a remaining row was priced at a tenth of a leaving one.
- Packing only live slots also took about 12% off the PageRanks of chung-lu on 4 × 2, in three turns between builds that also differed in how they trim.
- The payments graph at 5e7 edges had passed the same probe with only 14 pairs. Chance gives 0.01 there.

Seeds 9005 and 9150, which had been at 1.15, gave 0.92 and 0.86 at `2f5f665`, by the medians of three. At `abce60c`, in one run each, seed 5400 gave 1.12, and seed 9155,
whose time was its betweenness jobs', gave 0.75.

**Not mended.**

- A walk still reads every edge once to count degrees and once to copy rows, however little its filters keep. One of under six steps makes no copy, and so reads them all in each step:
  one PageRank of five iterations on a narrow filter took 0.27 s against 0.12 at `37d3a4b`. Reading only the members' rows should mend both.
- On 4 × 2, 24 `degree` jobs with different filters take 0.16 s against 0.06 at `37d3a4b`, which counted 16 at once. `communities` and `triangles` lost nothing by running alone.
- A batch that is one pass of 20 searches, on eight nodes of one thread, took 1.25 to 1.4 times as long as on the older builds, for 1.1 to 1.2 times the core-seconds. They run three passes, which fill each other's waits.
  Such batches took under a second at this size.

## `cycles` on the engine's search

`79e2be3` gave each landmark a lane, 64 at a time, and was 28 lines shorter in all. Its answers were right. It was dearer everywhere, in one run each on 4 × 2:

| | its own flood | on `search` |
|---|---|---|
| payments of 4e6 edges, up to 4, from every vertex | 21.9 | 78.9 |
| cnr-2000, the same | 1.5 | 6.1 |
| payments of 1e6 edges, up to 10 | 14.6 | 73.8 |
| payments of 2e7 edges, up to 6, from 200 sources | 4.5 | 6.9 |

A lane has sets the size of the graph, and most searches here reach few vertices. On cnr-2000 about half of the profile was making and freeing those sets, and that grows with the square of the graph.
Reusing them would leave it twice as dear, by that profile, so we did not build it. `e85d823` restores the flood, and **the aim of one multi-source search is missed.** Millions of tiny searches want lists of
(landmark, distance) at each vertex, which is another primitive.

## What pays, switched off one at a time

The night's searches and components on chung-lu at 5e7 edges and 4 × 2, as multiples of the core-seconds with everything on:

| without | searches | components | |
|---|---|---|---|
| the inbox, in which signals wait as masks | 1.31 | 1.26 | kept |
| sweeps | 1.07 | 1.19 | kept |
| masks narrower than 64 bits | 1.05 | 1.04 | kept, since they also save memory |
| sending in the same sweep, where distances do not count | | 1.05, and 1.23 on payments on one node | kept |
| a push that serves masters and slots in one reading | 1.02 | 1.02 | kept for a lone deep search, where we expect more but did not measure it |
| prefetching the lanes' sets | 1.01 | 1.03 | removed |

Plain stores into the inbox, when one thread is alone, gained under a tenth on one night and were not kept.

## Two hundred fresh nights

`benchmarks/cliffs.py d867db2 37d3a4b 32c87b2` then ran on 25 quiet machines of 8 cores, with seeds between 30000 and 32471. Of 238 nights, 208 took a second or more, and
29 could not be made so long. One failed because `up` lost a race for a port. One more was still running when we stopped. The median night took at most 0.67 of the quickest other side's time,
and **three took over 1.15 times as long,** by the medians of three more runs:

| seed, with `--edges 20000000` | | ratio | cause |
|---|---|---|---|
| 32107, `--jobs 20` | stars, on 2 × 4 | 1.97 | Each leaf made its own note for the mirror of its hub, and a superstep had room for only as many notes as there are slots. So peeling took 387 supersteps |
| 32170, `--jobs 2` | betweenness on chains, on 4 × 2 | 1.86, of its own `--no-sharing` | Half of its time is in tails, which save barriers at a price in processor time. Run apart, both jobs go mostly by levels. The rule for tails counts only barriers. It equals 37d3a4b |
| 32206, `--jobs 5` | betweenness on a small world, on 8 × 1 | 1.17 | It takes the processor time of 32c87b2, which runs two passes that fill each other's waits. Ours is one pass, on nodes of one thread |

The first is mended (ee1e9df): a superstep also has room for a note for every two masters, in memory that was reserved already. That night now takes 7.0 core-seconds against 10.0 at 37d3a4b. It was
timed again only on a busy host, where it took 1.65 s against 1.07, so it may still be a cliff. The other two are not mended.

One of the 1,692 results that were compared was [a wrong answer](forests.md#a-wrong-answer). After that mend we ran 564 smaller nights of the same families on one to seven nodes, with and without sharing and
a limit on memory, and checked every answer against the reference. All were right.
