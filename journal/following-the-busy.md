# Search the busy vertices, and let the rest follow

## The problem

At the real size, placement took 168 s of a load of 499. On 16 nodes it sent 420 of a load's 1,050 MB, most of that for seven rounds of labels over every vertex.
And what it left was uneven: on 128 nodes, the fullest received 1.31 times the mean of the message slots, and every superstep waits for that link.

Figures are single runs of `benchmarks/load.py DATA --nodes 16 --threads 1 --slots` on four cores of a very busy host. Bytes and slots repeat, but the luck of the coarse levels moves
slots by about 3%. *Before* is the build that searched all vertices.

## What was built

[The architecture](../docs/architecture.md#where-a-vertex-goes) has the rule. One pass over the edges still samples arcs for all vertices, but an ordinary vertex keeps only
those to busy ones. The searched level is cut out of that one where it lies, so no arc travels twice.

| | before: MB, slots | now | slots against before | what was searched |
|---|---|---|---|---|
| payments, 4e7 edges | 1,050, 3,665k | 832, 3,594k | 0.98 | 18% of the vertices |
| rough, 3e7 | 831, 2,641k | 677, 2,600k | 0.98 | 24% |
| lifted, 2e7 | 604, 3,232k | 498, 3,321k | 1.03 | 26% |
| hyperbolic, 1e7 | 257, 154k | 220, 151k | 0.98 | the busy |
| geometric, 1e7 | 271, 83.7k | 237, 89.5k | **1.07** | the busy |
| planted communities of even degree, 9e6 | 269, 2,540k | the same | 1.00 | all |
| a grid with 30% of its edges gone, 2e6 | 164, 3,875 | the same | 1.00 | all |
| sites of very different densities, 6e6 | 197, 17.4k | 200, 26.9k | luck | all |
| payments on 64 nodes | 6,153k | 5,945k | 0.97 | 18% |
| lifted, 8e7, on 128 nodes | 12,061k | 11,876k | 0.98 | |

R-MAT is still not placed, since the probe finds no locality. The sites are searched as before but for the rounding of weights, and another `INERTIA` gave 15.2k, so a few large sites decide that count.
Geometric is at the aim of 1.06, and a later build left 1.05. Its cut is under 1% of the edges, so every follower that guesses wrongly at a border shows.

## Who is searched

The first rule was the busiest eighth. Three kinds of graph break it, and each added a clause.

| graph | what goes wrong | the clause |
|---|---|---|
| Chains and islands | No vertex has a busy neighbour, so they would be scattered, and a search along a chain would cross a node at each step | A vertex of up to 8 neighbours keeps all its arcs, and is searched if it has such a neighbour |
| Mild skew | An eighth has too few of the ends. Geometric left 94.0k slots, and with a twelfth 110.5k | The busy also have 55% of the ends. If they are then over 40% of the vertices, all are searched |
| Regions with no busy vertex, or merchants that never pay each other | Nobody to follow, or nothing to search | The probe counts busy neighbours. If 5% of either class have too few, all are searched |

The payments graphs have 1 to 3% of such vertices, and the sites 17%. We first asked for 60% of the ends. But where customers pay merchants, the merchants have barely over half, and a test of the new
path then passed on the old one.

| also tried, before the second clause | lifted, 3,401k | geometric, 94.0k |
|---|---|---|
| a twelfth in place of an eighth, which saves 12 MB | 3,544k | 110.5k |
| eight arcs for a follower in place of 16, which saves 7 MB | 3,491k | 99.5k |
| edges weigh in full up to twice the degree | 3,509k | 93.3k |
| searched vertices may move in the first vote | 3,402k, and less even | 93.4k |

Sending each follower its neighbours' places in a second pass over the edges would be about half the bytes of its arcs, by our arithmetic. We did not build it. A second vote would then need a third pass, and
dead ends need that vote, since their one neighbour is often a follower.

## Prices

Refinement keeps parts even with quotas, which leave a vertex that is turned away where it was. A follower was nowhere. So each part has a price, which is tried on 16,384 vertices a part at one barrier a trial.
It took 4 to 24 trials for each of the two votes, and now gets 8 and 20 at most. The heaviest part ends at 1.03 of its share.

## The links

Lifted at 8e7 edges on 128 nodes. Slots were counted from the exported placement, by the layout's rule, and their sum equals the report's.

| | all slots | the fullest node's, sent or received | against the mean |
|---|---|---|---|
| before | 12,061k | 123.2k | 1.31 |
| following | 11,880k | 113.7k | 1.23 |
| and vertices with 80 or 128 cut edges go anywhere (counted, not built) | 13,706k, 12,605k | 117.1k, 107.6k | 1.09 |
| a price on the slots of vertices with 48 cut edges | 11,828k | 105.6k | 1.14 |
| with 80, and a tighter bound | 11,842k | 102.7k | 1.11 |
| **that, where they move only for the price, and hubs go anywhere** | 11,876k | **100.5k** | **1.08** |

The full nodes were those whose merchants are paid from everywhere. They *received* too much and sent too little, so a price on both directions together would have found nothing to mend, and arcs have no direction.
But such a merchant's own slots follow from its degree, and it adds about two by moving. When those vertices could also follow their votes, hubs gathered: some nodes had 3.7 times their share of them, and 1.9 times the ends.

The sockets agree. In eight steps of PageRank on lifted at 2e8 edges, the fullest of 128 nodes received 1.28 times the mean before and sent 1.15. It is now 1.07 and 1.08, which is 0.83 of the bytes, although one
node was a spare. Each ran once. An earlier run of the old build had shown 1.49, which we did not see again.

What is left is in phantoms, on the nodes that have no islands. The links of a graph that is searched whole are not evened out.

## Beyond 2^32 vertices

Only the searched vertices need ids of 32 bits, for their labels. An arc of the finest level has eight bits more until its head has a place in the halo, and the high bits of locations are fetched apart.
A graph of that size follows its busy vertices whatever the probe says, since the other choice is a hash. Tests stretch a small graph's ids and locations beyond 32 bits. **No graph of that size has been loaded.**

## The probe

It compared observers within shards, so on 64 nodes, where shards are small, every vertex observed. Notes now meet on the node that they hash to, and the observers number the root of 8,192 times the vertices.
On 64 nodes that took the probe from 163 MB to 71. It had been 100 before busy vertices counted their neighbours.

## The whole load

Payments at 4e7 rows, with [ids by prefix](ids-by-prefix.md). The UUIDs came from Parquet, and were measured before the smaller probe. The old bytes on 64 nodes and with UUIDs are from an earlier run.

| | before | now |
|---|---|---|
| bytes a row on 16 and 64 nodes | 26.3, 41 | 18.1, 27.2 |
| the same with UUIDs | 53, 82 | 26.8, 39.6 |
| core-seconds on 16 nodes, three runs in turn | 25.9, 27.7, 25.8 | 24.3, 24.2, 26.9 |
| barriers on 16 nodes, and for lifted on 64 | 133, 179 | 97, 191 |
| the tenth on 16 machines, each on other machines | 146 s | 128 s |

**We had expected a fifth less processor time, and got about a twentieth.** Digests and prices take back much of what the search saves, and no function has 6%. The tenth misses its aim of 85 s. One node's seconds there:

| reading | ids, registering | probe | sampling | search and votes | migration | to the blocks | packing | storing |
|---|---|---|---|---|---|---|---|---|
| about 42 | 12 | 7 | 13 | 12 | 3 | 14 | 9 | 11 |

All levels above the first took under 2 s together, so on 16 machines fewer barriers have nothing left to gain. The reading shared its cores with the check. Sampling now costs as much as the search, and is bound by its bytes,
so the second pass that we did not build is the next thing to try. A graph in which only customers pay merchants is still searched whole.
