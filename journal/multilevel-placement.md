# Placement that minimises messages on any graph

**Problem.** [The first placement](placement-of-vertices.md) found the blocks that our own generator plants, and little else. It never
moved a vertex after clustering, laid its communities end to end in no order, and gave hubs no say. On a web graph it left 12 times
the messages that KaMinPar does, and on roads 137 times. On payments with no planted blocks it gave up.

**Decision.** A distributed multilevel partitioning of a sample of the edges, weighed by messages, whose output is an order.
[The architecture](../docs/architecture.md#where-a-vertex-goes) has the rule.

## What it leaves

Thousands of messages in a dense superstep on 16 nodes. Phantom's are from `benchmarks/placement.py EDGES`. KaMinPar 3.7.3 had vertices
weighed by degree, and each row has the better of a run on the whole graph and one with hubs left out. Its placements were counted by
the model described below; `--kaminpar` does the same. Counts do not depend on the host.

| graph | edges | by hash | before | now | KaMinPar | now over it |
|---|---|---|---|---|---|---|
| `--model payments` | 1.9e7 | 4,435 | 1,914 | 1,863 | 1,782 | 1.05 |
| `--model geometric` | 1.9e7 | 5,989 | 251 | 114 | 111 | 1.03 |
| shops (below) | 1.5e7 | 4,284 | gave up | 1,102 | 1,058 | 1.04 |
| Slashdot | 8.7e5 | 232 | gave up | 151 | 146 | 1.03 |
| cnr-2000 (web) | 3.1e6 | 642 | 70 | 4.1 | 5.9 | 0.70 |
| roads, north-east USA | 3.9e6 | 3,252 | 196 | 1.66 | 1.42 | 1.16 |
| `--model chung-lu` | 2.0e7 | 4,565 | gave up | gives up | 3,823 | 1.19 |
| *not used while tuning:* | | | | | | |
| `--model hyperbolic` | 1.9e7 | 5,775 | | 239 | 213 | 1.12 |
| `--model chains` | 1.7e7 | 11,534 | 5.0 | 1.46 | 1.14 | 1.28 |
| roads, Florida | 2.7e6 | 2,260 | | 0.71 | 0.63 | 1.13 |
| `--model rmat` | 1.9e7 | 1,935 | | gives up | 1,620 | 1.19 |

*Shops* was made with NumPy: 800,000 people in 300 cities on a plane, of whose payments 62% go to national merchants with a power law,
35% to their 63 nearest neighbours and 3% to anyone. Our weight counts vertices as well as edges, which is the stricter balance: on
cnr-2000 KaMinPar's fullest node has 2.6 times its share of the vertices, and the model's had 1.4.

## The designs that were tried

A model in one process, with the same synchronous rounds, counted messages under the two-sided rule. It was about 150 lines, and
is not kept. Its first row is where it began. The others coarsen further, with 6 rounds of clustering and 2 of refinement unless they
say otherwise. *Work* is visits to arcs for each edge of payments.

| | cnr-2000 | Slashdot | shops | payments | geometric | work |
|---|---|---|---|---|---|---|
| 16 arcs a vertex, 8 and 3 rounds | 3.6 | 147 | about 1,090 | about 1,830 | about 110 | 9 |
| 8 arcs, 8 and 3 rounds | 4.9 | 156 | 1,429 | 3,644 | 128 | 6 |
| the same, sampling fewer of the arcs to hubs | 21.6 | 163 | 2,507 | 3,302 | 149 | 3 |
| 4 rounds, with every edge weighing the same in them | 3.8 | 165 | 3,415 | 2,002 | 272 | 5 |
| 4 rounds, full weight up to 4 times the mean degree | 3.5 | 150 | 1,748 | 1,842 | 121 | 5 |
| full weight up to the mean degree | 3.8 | 148 | 1,104 | 2,068 | 117 | 7 |
| **full weight up to twice the mean** | 3.8 | 147 | 1,112 | 1,980 | 121 | 7 |
| that, falling with the square of the degree | 3.8 | 148 | 1,115 | 2,112 | 117 | 7 |
| that, with ties not going to the busiest vertex | 3.8 | 149 | 1,129 | 1,970 | 115 | 7 |
| that, with 16 arcs on coarse levels instead of 32 | 3.7 | 147 | 1,111 | 2,009 | 119 | 7 |
| that, with 90% moving at once and a better guess of who leaves | 3.8 | 147 | 1,104 | 1,895 | 119 | 7 |

- **The weights are what matters.** With equal weights, clusters form around national merchants, and shops gets three times the messages.
- **Hubs must not be left out.** We guessed that edges which are merged anyway could be dropped. We tried that twice: in the sample
  (above), and by dropping arcs under a quarter of a vertex's heaviest at each contraction, which took cnr-2000 from 3.9 to 10.0 (5056be6). On
  the web a hub is often all that holds a site's pages together.
- **The exact objective is not worth its cost.** Refining on the hypergraph itself, with each mirror's count of members on each node
  as in the Social Hash Partitioner, needs every edge and two exchanges a round. Four rounds took payments from 1,823 after the first to
  1,784, shops from 1,088 to 1,080 and geometric from 111 to 109. It gave 10% on Slashdot, and took Chung-Lu to 3,383, but let the
  heaviest node reach 1.14 and 1.23 times its share.

## Why the coarsest level is not given to METIS

The model used the `metis` crate, which builds with a plain `cargo build`. Its source rules it out for a server. During every call it
takes over `SIGTERM` and `SIGABRT` for the whole process and answers them with `longjmp`. It draws from libc's `rand`, so calls
must take turns, and a placement would depend on the libc. Its memory is outside our count. The `kaminpar` crate needs CMake and TBB.

`bisection.rs` is 230 lines instead. With it the loader leaves 1.66 thousand messages on roads, where the model with METIS left 1.7,
and 4.1 on cnr-2000 against 3.6 to 3.8. Ordering 850 to 1,850 vertices took 20 to 100 ms on one thread of a busy host.

## It spends only what the night wins back

*[A later entry](load-beside-the-batch.md#placement-only-for-a-night-that-repays-it) adds the size of the night to this rule, and has newer costs.*

The standard night at 1e8 edges with no padding, `phantom bench --data DIR --groups 1 --no-verify`, on a quiet 32-core machine, with
the decision forced by a throwaway switch. Two runs each, alternating, before the speed-ups of the next section.

| | load, s | batch, s | GB in load + batch |
|---|---|---|---|
| Chung-Lu, 16 × 2, hashed | 2.0, 2.0 | 17.2, 17.9 | 1.8 + 32.1 |
| the same, placed (14% fewer messages) | 4.3, 4.3 | 16.8, 17.1 | 4.4 + 28.0 |
| payments, 1 × 32, hashed | 4.0, 3.4 | 15.8, 14.5 | |
| the same, placed | 6.1, 6.3 | 12.9, 13.2 | |
| geometric, 1 × 32, hashed | 3.9, 3.5 | 17.8, 17.2 | |
| the same, placed | 5.9, 5.9 | 13.5, 13.6 | |

So a graph with no locality stays hashed: placing it costs more time than it saves, and saves 4% of the bytes. On one node, where only
the caches gain, placing payments about breaks even and placing the geometric graph wins a tenth.

Finding out that there is nothing to win took 0.6 s of a 15.4 s load (Chung-Lu, 3e8 edges, 8 threads). The probe is the old one, but it
no longer notes busy neighbours, which hid the locality of shops. Pairs of vertices that agree, against chance:

| cnr-2000 | shops | payments | geometric | chains | Chung-Lu | R-MAT |
|---|---|---|---|---|---|---|
| 871 / 0.18 | 182 / 0.22 | 31 / 0.14 | 350 / 0.28 | 1,177 / 0.02 | 1 / 0.12 | 0 / 0.08 |

## What it costs

Far more than we had planned: we had reckoned on 250 ns of processor time an edge, and it took about 470. Payments at 3e8 edges from
Parquet, on one node of 8 threads of a quiet machine, loaded in 43.3 s, where Chung-Lu, which is not placed, took 15.4. One run, with
throwaway timers:

| | read | ghosts | sample | cluster | contract | refine | migrate | properties | pack and store |
|---|---|---|---|---|---|---|---|---|---|
| seconds | 6.2 | 3.4 | 6.8 | 3.9 | 4.2 | 1.6 | 4.8 | 3.1 | 3.8 |
| core-seconds | 38 | 17 | 46 | 27 | 27 | 10 | 30 | 12 | 20 |

So the search itself is cheaper than building its levels. We then made sampling free of branches and divisions, put a head beside its
weight in huge pages while rows are filled, halved the arcs that go through the first contraction, gave blocks a counting sort, and gave
long spill lists larger segments. That changed the messages by under 2%, except on cnr-2000 (3.9 to 4.1).
The same load then took 34.6 s, and Chung-Lu's 14.4 (one run each, on another quiet machine of the same kind, and with
a compressed layout that had landed meanwhile):

| | read | ghosts | sample | cluster | contract | refine | migrate | properties | pack and store |
|---|---|---|---|---|---|---|---|---|---|
| seconds | 7.0 | 1.9 | 5.4 | 3.4 | 2.3 | 1.2 | 3.9 | 2.6 | 3.2 |
| core-seconds | 43 | 11 | 33 | 24 | 15 | 8 | 25 | 11 | 18 |

The counting sort (5056be6) gained nothing, with 17.6 and 17.0 core-seconds before on the two graphs and 16.6 and 18.0 after, and was removed.

## Memory

The load of the 1e8 night on 16 × 2 peaked at 2,401 MiB on payments and 1,473 on Chung-Lu, against 4,392 and 5,303 for the night.
With the compressed layout and smaller job state, at 2e7 edges, it is 376 against 456 MiB (payments, 1 × 8) and 493 against 558
(geometric, 4 × 2). The peak is in the first contraction.

At first the search had only the vertices' portion of a load's memory, and at 20 bytes an edge it gave up. It now moves the edges to
disk if it must, and keeps fewer arcs, down to 6. Thousands of messages from `benchmarks/placement.py --nodes 2 --threads 4`, at 2e7 edges:

| | by hash | `--memory 190MiB`, which is 20 bytes an edge | no limit |
|---|---|---|---|
| payments | 931 | 610 | 406 |
| geometric | 1,117 | 28 | 28 |

Payments at 3e8 edges on 16 × 2, with `--memory 357MiB`, which is 20 bytes an edge, loaded in 14.3 s and was placed. The first node
peaked at 194 MiB before its layout was built, so the estimate that chose its few arcs is too careful. It brought 0.41 of the weight
together, where ample memory brings 0.72 at 1e8 edges.

## What is left

- It has run on 100 nodes, and not on 1,000. There a barrier carries up to 32,768 witnesses, and one node orders as many vertices.
- With 8 arcs a vertex or fewer, weak blocks such as those of payments are only partly found.
- Vertices that have a row but no edge stay in their hash shards, and do not count in the balance.
- A placement kept from the night before would spare nearly all of the cost.
