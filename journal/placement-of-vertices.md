# Which node a vertex goes to

**Problem.** Placement decides how many lines there are, and lines are most of a night's bytes and about half of its time.

**Decision.** A load looks for communities in the edges, and places each together. If it finds none, vertices stay where their ids
hash to. [Multilevel placement](multilevel-placement.md) has since replaced the search described here.

All times are from 32-core AMD EPYC virtual machines. *Quiet* means that the machine ran nothing else. On a *busy* one, trust
bytes and counts, and times only where they differ by much.

## What it would be worth

Counted on real layouts with `cargo run --release -p phantom-layout --example census -- MODEL 5e7 8 32` at 706afa0. Each cell is
lines as a fraction of hash placement's, then the fullest node's memory against the mean.

| placement | Chung-Lu, 8 nodes | Chung-Lu, 32 | payments, 8 | payments, 32 |
|---|---|---|---|---|
| hash | 1.00 / 1.00 | 1.00 / 1.02 | 1.00 / 1.01 | 1.00 / 1.01 |
| chunks by id | 1.00 / 1.03 | 1.00 / 1.07 | 1.00 / 1.01 | 1.00 / 1.05 |
| chunks by degree | 0.54 / 2.28 | 0.79 / 2.51 | 0.59 / 1.97 | 0.80 / 2.07 |
| chunks by the generator's own regions | 1.00 / 1.07 | 1.00 / 1.08 | **0.39** / 1.04 | **0.38** / 1.05 |

Chunks by id need ids that follow the structure, and ours are scrambled. Chunks by degree gather the many small vertices on a few
nodes, which then hold twice their share. Regions are an oracle, which knows what the generator planted.

We first chose the hash, guessing that finding communities would cost half of what one night saves. To check, a throwaway loader read
the oracle's placement from a file (7adb0d5, removed in 57e5173). The standard night then sent 11.5 GB instead of 29.5, over 6.2
million lines instead of 15.9. Its batch took 13.9 s with shards in order of degree, 20.7 s in order of town, and 26.5 s by hash, but
the machine was so busy that this told us only that the prize was real.

## Finding communities

After its edges have been dealt out, a shard holds about half of each of its vertices' edges, and the nodes have a way to tell each
other one value for each far end. That is all that label propagation needs, so it runs on what is there, with no pass over the input.
We expected it to need both halves, and to stop at the generator's towns of 1,000 accounts. A model in one process (7adb0d5, payments,
1e8 edges) showed that it needs neither more edges nor more levels. The share of edges inside a community, where the oracle has 0.61:

| a tie goes to | after 4 rounds | 6 | 8 | 10 |
|---|---|---|---|---|
| a label drawn for that round | 0.05 | 0.18 | 0.38 | 0.50 |
| **the label of the busiest vertex** | 0.18 | 0.45 | 0.56 | |

Hubs have no vote. The same model's second level, with no bound on size, put 94% of all vertices in one community within six rounds.
So communities are bounded. An exact bound would cost two more exchanges a round; instead a few hundred vertices' labels ride on each
round's barrier, and a label that shows up too often takes no new members. That can overshoot by one round's growth. The first bound,
a shard's weight, was less than a region on small graphs, and left 0.23 of the sampled edges inside at 2e6 edges. It is now half a node's.

Millions of lines on the night's graph, with one setting changed at a time (counted shortly after fcc9d8a):

| oracle | 9 rounds | 11 rounds | 16 neighbours, not 32 | hubs from 8 × the mean degree, not 32 | from 128 × |
|---|---|---|---|---|---|
| 6.18 | 6.70 | 6.52 | 6.64 | 6.75 | 6.43 |

The last three ran until a round gained under 2%, as did the one before them. A round takes about 50 ms, so we stop at 5%, which is ten
rounds and 6.58 million lines. We left the rest alone, so as not to fit one graph.

To see other shapes, we made three graphs with NumPy, with shuffled ids (8778e6f, 8 × 4). Lines, and bytes for PageRank, components, cores
and a search, as fractions of the hash's:

| graph | levels kept | lines | bytes |
|---|---|---|---|
| a 1,500 × 1,500 grid that lacks a quarter of its edges | 5 | 0.05 | 0.06 |
| 3e7 edges, power laws of degree and of community size, 30% of edges leave | 1 | 0.52 | 0.52 |
| the same, 60% leave | gives up | 1.00 | 1.00 |

No real network was tried.

## Giving up cheaply

The first test was free: give up if hubs have over a third of all edge ends. That caught R-MAT, but Chung-Lu went on for four rounds,
which cost 0.26 s of a 2.1 s load and raised a node's peak from 135 to 179 MiB. Its early rounds look *better* than the payments graph's
(0.09 of edges inside after two, against 0.05), so no earlier cut-off would do.

A probe replaced it (2b2b709). On an eighth of the shards, it counts pairs of vertices that share two neighbours, against what chance
would give. It must find three times as many:

| graph, 1e8 edges | payments | Chung-Lu | R-MAT |
|---|---|---|---|
| found / by chance | 2,718 / 29 | 27 / 12 | 1 / 4 |

It misses graphs that are a few large communities: payments passes at 5e6 edges (30 regions), and not at 3e6.

## Properties move once, and late

A row cannot be stored until its vertex has a shard, so the disk now idles while edges are read and communities found. We weighed leaving
properties at their homes, and sending only each filter's verdicts. That keeps the disk busy, but a download with `--with` would then
need every shard's columns at once, so it was not built. Instead rows are read up to 16 MiB at a time, and their homes are asked where they
went. Graphs that turn out to have no communities also store their properties after their edges.

## What it gains

`phantom bench --data DIR --no-verify` on the standard night, 8 × 4, at 324df9d, and the same with one line changed so that the search is
skipped. Three alternating runs on a machine that ran nothing else, but whose host grew busier from each run to the next:

| | load, s | batch, s | core-seconds | GB in the load | GB in the batch | peak MiB: load, all |
|---|---|---|---|---|---|---|
| placed | 4.9, 5.0, 6.2 | 11.5, 11.8, 15.0 | 396 | 6.9 | 10.4 | 1,901, 3,990 |
| hashed | 3.4, 3.3, 4.2 | 16.9, 19.9, 22.6 | 514 | 5.2 | 25.0 | 1,864, 4,563 |

So it gives 1.24 to 1.38 times the jobs an hour, and costs the load 1.5 to 2 s: about a quarter of what it saves, where we had guessed half.
Communities lie within shards, so they outlast a failure. With a machine killed a second into the batch, it sent 10.6 GB against 24.7.

Graphs without communities load no slower than before, because the loader [got faster](load.md) in other ways:

| load from Parquet, 8 × 4, seconds | before (57e5173) | after |
|---|---|---|
| Chung-Lu, 1e8 edges, 256 bytes of padding; in the series above | 4.7, 3.5, 4.3 | 3.1, 3.4, 3.6 |
| R-MAT, 2^28 edges; an earlier series, before the probe | 5.9, 5.2, 5.5 | 4.9, 5.1, 4.9 |

In the later series that R-MAT load took 5.0, 5.6 and 7.1 s, with no earlier commit beside it, and 128 to 136 core-seconds against the 130 to
153 of "before".

## What did not matter, and what went wrong

- **The order within a shard.** Neighbours are sorted by degree 1,024 at a time. On a quiet machine the batch took 12.9 to 14.5 s so, 13.4
  and 14.3 s with 128 and 8,192, 15.8 s with no sorting, and 13.9 s with far more vertices counted as hubs (0618c7a, one run each but the first).
- **Those rows of 1,024 broke the choice between push and pull,** which sampled every eighth word of a frontier and so always met the
  busiest or the idlest vertices (mended in 0618c7a).
- **Filters that follow communities** unbalance the nodes, as feared, but save more than that costs. In the payments graph a region has
  one country. One PageRank under `country = 'BR'` (d4e9633, busy):

  | | 8 nodes, placed | 8, hashed | 32, placed | 32, hashed |
  |---|---|---|---|---|
  | the busiest node's processor time against the mean | 1.19 | 1.03 | 1.48 | 1.08 |
  | core-seconds in all | 5.4 | 12.1 | 7.4 | 14.6 |

  Over the whole night the first row is 1.02, 1.02, 1.07 and 1.05.

## What is left

- Every round is an exchange among all nodes. On 256 nodes of one machine, 3e7 edges took 4.4 s to load instead of 2.1, and a PageRank
  1.1 s instead of 1.8 (324df9d against 6812ba5, busy, one run each). A cluster that runs only a job or two loses.
- Edges now wait while rows stream past, so a load with wide rows peaks higher: 2.85 GB instead of 2.0 for 5e7 edges and 1 KB a
  vertex on 32 nodes.
- Every round sends every label, changed or not.
- A placement kept from the night before would spare both the search and the idle disk.
