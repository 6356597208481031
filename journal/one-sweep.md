# One sweep of the rows for a job's aggregates

**The problem.** In a profile of the analysts' night, the 30 jobs of `aggregate` and `degree` led. They were no faster than DuckDB, where the aim is twice its speed.
[The first design](aggregates.md#edge-columns) read the rows once for each expression, and evaluated it on rows that did not pass. It listed every block in 12 bytes an edge,
and kept 48 bytes of totals for each block that a vertex was in, even when that vertex was on the same node.

| design | |
|---|---|
| Through the layout, with values beside the lists | Not built. Folding a value to each edge costs more than the whole sum should, and an expression over rows cannot be folded to an edge |
| Totals for each thread, merged at the end | Not built. They take the threads times the memory |
| **Sift, part by direction, and add under a lock for each shard** | Chosen. A lock is held for a few thousand additions, and chunks are shuffled so that threads seldom want the same shard |

A node takes its turns by the blocks' *other* shards, and not by its own. So a far vertex's record and totals travel once for each node, as a mirror's do. The price is that a
chunk with blocks of two turns is decoded twice, and that such a job now needs fewer than 2^32 edges on a node, like all others that read rows.

A running total is a plain sum and two counts in 16 bytes. After 65,536 terms it moves to a compensated one in a map, which only hubs ever touch.

## What each change gained

Core-seconds on `generate --fraud` at 1e7 rows, on one node of four threads and 8 GiB. The host was two to three times oversubscribed, and each is one run.

| | before | one sweep, with the cache | and with rows parted in one loop, and columns compared as arrays |
|---|---|---|---|
| the night's ten `takings`: three values of two expressions, in a window | 22.8 | 6.2 | 3.9, and 7.8 with `--no-sharing`, which has no cache |
| ten of `sum(amount)` | | 2.2 | 1.8 |

Comparing two columns went row by row through a general scalar, and was 18% of the middle profile. A quarter of what is left is the adding itself, at a cache miss a row.

## Against DuckDB

`python3 -m benchmarks.money jobs`, on the same rows and four cores, in turn with DuckDB, which agreed with every answer. The host was six times oversubscribed, so these are core-seconds,
from the best run to the worst. DuckDB's tables were in memory.

| | Phantom, three runs | once without the cache | DuckDB, four runs |
|---|---|---|---|
| `sum(amount)` | 0.21 to 0.22 | 0.44 | 0.76 to 0.94 |
| `sum(amount * other.risk)` in half the rows | 0.21 to 0.27 | 0.53 | 0.87 to 1.00 |
| `takings` | 0.48 to 0.53 | 0.84 | 1.41 to 1.75 |
| `degree` with a weight | 0.63 to 0.82 | 0.99 | 4.58 to 5.09 |
| `temporal_reach` | 1.02 to 1.13 | 1.64 | 5.48 to 5.71 |
| the same, to a depth of 3 | 0.17 to 0.21 | 0.79 | 0.34 to 0.44 |
| `summary` by device, in 167,000 groups | 0.25 to 0.29 | 0.32 | 0.05 to 0.08 |

By the clock the first two were only about twice as fast, and `sum(amount * other.risk)` without the cache was a tie. **`summary` is four to five times slower than DuckDB,** and was not changed. It sorts its keys and its messages four times.

## A cache in spare memory

The node's cache is a 32nd of its memory, which held neither the edges' numbers nor a decoded column. A second tier may take a quarter, up to 8 GiB, which no plan sets aside: it is emptied
before any work is stopped. A column's chunks evict nothing of their own snapshot, since a scan that is longer than the cache would otherwise never hit. It raises the peak that a roomy node shows,
by 16 bytes a row for two columns and 8 for the numbers. It buys nothing once a node has over about 1e9 rows.

## The analysts' night

The same node, with ed4ce26a and this design in turn, three times each. Every run is listed. The newer build also had a leaner betweenness and load, but not yet the quicker `leiden` and `triangles`.
The host was up to nine times oversubscribed, and these runs' answers were not checked.

| | before | after |
|---|---|---|
| the analysts' night, core-seconds | 155, 148, 144 | 83, 83, 72 |
| its seconds | 99, 93, 90 | 52, 45, 45 |
| the node's peak, MiB | 631, 641, 707 | 794, 1,158, 923 |
| the standard night, core-seconds | 5.1, 4.8, 5.0 | 5.0, 5.5, 4.9 |
| with a window of its own on each job | 13.0, 12.6, 13.1 | 10.3, 11.9, 10.8 |

**The aim that 200 windows cost twice the plain night is still missed,** at 2.1 to 2.2, down from 2.6 at this size. Reading the rows is now a tenth of that night. The rest is in the kernels,
where jobs that shared a lane each need their own.

`python3 -m benchmarks.money night --rows 2e6 --memory 2GiB --verify 4`, on four nodes of one thread, twice each. In each mode DuckDB agreed with 4 jobs and the reference with 20. A report's bytes used to
leave out all that was sent while rows were read, so [the earlier figures](edge-values.md#figures) are too low.

| mirroring | jobs an hour | core-seconds | MB sent | the nodes' peaks together, MiB |
|---|---|---|---|---|
| `partial` | 25,000, 26,300 | 45, 49 | 758, 763 | 516, 479 |
| `full` | 22,800, 27,200 | 47, 46 | 798, 789 | 518, 477 |

They tie because most of it uses no mirror. On a like graph, the ten jobs of `leiden` were three quarters of the time and of the bytes.

## A year of payments

`python3 -m benchmarks.money year --rows 2.3e6 --memory 2GiB --verify 4` is a hundred-thousandth of a year. Its loads took 1.2, 0.7 and 0.7 s, of which the later two kept the placement and read 2% of the lake or less.
Its nights took 69 to 74 core-seconds, and its exports 7 to 11.

**On paper,** 2.3e11 rows give each of 300 machines 7.7e8. At 9 bytes a row and two copies, that is 14 GB of disk. A job with times holds about 35 GB, and `cycles` reserves 77, or 25 at the least, so machines of 256 GB run a few at once.
The cache of 8 GiB would not hold both columns. If costs grew only in proportion, the night would take 3 to 9 minutes of 32 cores, and send 290 GB from each machine, which is 30 minutes at 160 MB/s. Both are lower bounds, since 300 nodes cut more edges than four.
So the links would limit it. What would break first is `cycles`, which took 15 times as long for 10 times the rows, and whose greatest hub's search must fit whole.
