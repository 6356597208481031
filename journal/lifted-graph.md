# Checking every answer at the real size

A night on 3e9 vertices has 2.6e11 rows of results. The [reference](reference.md) would need about 850 GB to compute them. The last large night
left 45 of its 200 jobs unchecked, and 22 more passed a test that all zeros would pass. We wanted a check of every row, by code that shares nothing
with the engine, that fits beside the nodes on machines of 32 GiB and costs well under the night.

## Certificates, which we did not build

| algorithm | a certificate | why not |
|---|---|---|
| BFS, components | A parent for each vertex, and one sweep of the edges | Sound. But the sweep looks up both ends of 6e10 edges in arrays that no machine holds, for each of 114 jobs. That is a second distributed engine |
| cores | An order of peeling | The engine does not output one. Without it, any lower fixed point passes |
| PageRank | A random projection (Freivalds): r·x₂₀ against 20 steps of r through the transposed matrix | Those 20 steps cost what the job costs. And it cannot see one wrong vertex. Each of 3e9 right ranks may be off by 1e-6 of itself, which allows the sum an error of 3,000 whole ranks |
| betweenness | Distances, path counts and dependencies of each source | The engine outputs only their sum. We know of no check that is cheaper than computing them again |

So certificates would cost about a night, and leave the two algorithms whose numbers are rounded unproved. This is an argument, and not a measurement.

## A lift, and what is wrong with a plain one

In a random lift, each vertex of a small graph has L copies, and each edge becomes a random matching between its ends' copies. All copies then have
the same core number and the same rank, up to scale. But a plain lift is not the graph or the night that we want:

- **Its hubs are the small graph's.** The real size has hubs of 8e8 edges, and a lift of 6e5 vertices would have 4,681 of 2e5 each.
- **A source must be a whole fibre.** A search would have 4,681 sources for each of the night's. Betweenness from a fibre does not follow from the small
  graph at all, and would be 4,681 times the work.
- **It has no communities,** if every matching is random.

What the proof needs is less than a lift. It needs an *equitable partition*: cells whose members have equally many neighbours in each other
cell. Cells may differ in size. A hub can be a cell by itself, joined to all 4,096 members of another, and so can a source.

A source that was joined to large cells would itself be a hub. So `--model lifted` has *levels* of 1, 8, 64, 512 and 4,096 sheets, each sheet a copy of a `rough`
graph. The sources lie in the first. A search spreads in its own sheet as it would in `rough`, and climbs through hubs, or through the one long edge in eight
that joins two levels. An edge within a region stays in its sheet. The quotient at the real size has 3.2e6 vertices and 6.0e7 edges.

We also thought of plain copies that are glued at their hubs. Placement would cut those apart for nothing, so it would have flattered the engine.

## Is it as hard?

**Hubs.** From the same sample of 3.4e7 rows of each model, at 3e9 vertices and 6e10 edges:

| | the largest degree | vertices of 1e6 edges or more, and their share of all ends | 1e7 | 1e8 |
|---|---|---|---|---|
| rough | 8.4e8 | 760, 4.4% | 57, 3.0% | 8, 2.2% |
| lifted | 8.6e8 | 485, 4.7% | 36, 2.8% | 8, 2.5% |

**The night,** at 1e8 edges on 8 nodes of one thread, at `--groups 1`. One run each, on a shared host (ab5fcef):

| | load, core-s | batch, core-s | supersteps | mirrors and phantoms | sent, GB | state, GB | rows of results |
|---|---|---|---|---|---|---|---|
| rough | 77 | 188 | 1,180 | 6.0e6 | 5.7 | 3.6 | 5.07e8 |
| lifted | 75 | 192 | 1,005 | 5.0e6 | 4.8 | 3.4 | 5.11e8 |

Where it differs:

- **It is a sixth easier on the network at this size.** The base has 7 regions, so one long edge in seven falls within a region by chance, and stays in its sheet.
  At the real size the base has 58.
- **Betweenness names its 1 to 16 sources.** A quarter of the rough night's jobs draw theirs with `samples`, which would fall outside the first sheet. So the
  scan for the smallest hashes is not run at this size.
- **The longest chain is the same,** but rare deep shapes come in thousands of copies or not at all. We take that to be why there are fewer supersteps.
- **Rounding is harder.** A hub adds up thousands of equal terms, whose errors do not cancel.

## Does the symmetry hide anything?

An answer that passes is right, whatever the engine did. The question is whether a bug could give a right answer here and a wrong one on a real graph. That takes a
mix-up between two members of one fibre, and only those. Ids are a 63-bit shuffle, and members of a fibre lie in different regions, so one pair of vertices in 8e5
is such a pair. A bug in indices or routing confuses very many pairs. Components are not symmetric at all: each copy of an island has its own label.

## The check

`phantom verify-lifted` solves each job on the quotient. There an edge stands for as many neighbours as one fibre is larger than the other. Components come from
the voltages: closed walks span a vector space over bits, and each of its cosets is a component. Each row is then checked by itself, by undoing the shuffle of its id.

Two things concern the whole result, and both are sums of hashes modulo 2¹²⁸, so that slices can be checked on different machines:

- **No row is missing or repeated.** A row adds hash(fibre) × hash(member). The right total is then a sum over the fibres.
- **A label is its component's smallest id.** Each row's label must lie in its component and be no larger than its id. Each use of a label adds its hash, and the vertex that
  is its own label takes that away as often as the component has vertices. We first meant to enumerate every component for its smallest id.

`testing/reference/tests/lifted.rs` has the plain reference solve a whole night on a whole lifted graph, and the quotient must accept all 200 answers. It then plants errors in seven
kinds of job, personalised PageRank among them, and each must be refused: a missing row, no rows, a repeated row, a row in place of another of its fibre, a vertex that is filtered
out, an unknown id, one value off by one or by 2e-6, a NaN, all zeros, values that are one row out, and the answer to nearly the same job (19 iterations for 20, the converged ranks, a source
left out, the 6-core for the 5-core). For cores it also plants a lower fixed point, and for components a split, a merger of two copies, and a label that is not the smallest.

The check shares the generator with the load, the client's decoding of results with a download, and nothing with the engine. It does not cover the writing of Parquet.

## Where the rows go

| | |
|---|---|
| One machine checks a whole result | Nothing to add up. But the ids of 3e9 rows alone are 24 GB, or two minutes of one link, while every machine is still paid for |
| Each machine checks its own shards | No traffic. But each of 128 machines would solve the whole night |
| **Teams of 16 machines** | A team takes some of the jobs, and each of its machines a sixteenth of the shards. It keeps their ids, 1.5 GB, and fetches only values |

Solving the real size's night on the quotient takes 890 core-seconds and 2.1 GB. A row took 115 ns at first, of which a third was decoding the same ids for every job, and
now takes 53 (4.8e8 rows, on a shared host, with the solving). So the real night's check should take 4 core-hours to solve 16 times, and 4 for the rows.
[The rehearsals](real-size.md) have what it took on real machines.
