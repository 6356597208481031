# What the mirroring literature taught us

Phantom began with one rule: keep a remote copy only where it merges several local updates. Is that rule
enough, and what else have others found? Papers were available to us only as abstracts and first pages, so
we read code where we could; the last section says which. Times and bytes of the peers are in
[peer-baselines.md](peer-baselines.md).

## In short

| lesson | from | in Phantom |
|---|---|---|
| Dropping a copy that merges nothing saves memory, but not one message | the prototype | the rule is two-sided |
| A copy also pays at the receiving end, by fanning one value out | Pregel+, PowerLyra | read copies |
| A saving that is not visible in peak RSS is not a saving | the prototype | one small, bounded pool a node; we report RSS |
| An order agreed once replaces every id on the wire | Gluon | for phantoms too |
| Choose the direction in each superstep; hold nothing as large as the graph | Gemini | both |
| At hundreds of nodes, partners cost more than bytes | the 2018 study, TRAM, Conveyors | two hops over a grid |
| A barrier needs no message between nodes that had nothing to say | NBX | counts summed over a tree |

## The partial-mirroring prototype

It is a fork of Gluon. Each host counts how many of its edges point at each remote vertex. Above a threshold
the vertex gets a mirror, and otherwise it is a *phantom*. An update to a phantom is appended, as a 4-byte
index and a 4-byte value, to a buffer for that thread and that destination. Full buffers of 4,096 updates
leave during the computation, through one MPI thread, and are applied when the round is synchronised. So
the idea is sound and small. Reading it showed five things to do differently.

1. **It cannot send less than full mirroring.** A mirror with one edge and a phantom both send one update,
   and the phantom's is twice the size, because it names its target. Measured before this design (PageRank,
   Graph500 scale 24, 8 processes, load included): 2.6 GB with full mirroring, 3.3 GB with copies only where
   two updates merge, 37.1 GB with none.
2. **Its buffers dwarf its copies.** By default a process sets aside 2^16 receive buffers, and 2^14 send
   buffers for each thread, of 32 KiB each, and touches them all before it starts. Eight processes of three
   threads make 28 GiB. The same runs peaked at 33.7 to 34.1 GiB whatever the mode, and this is why.
3. **A phantom is not free.** It keeps a local number, a global id, an owner and the owner's index for it.
   It gives up only the algorithm's state, which for BFS is smaller than those. And to choose the phantoms, each
   host allocates a counter and a lock for every vertex of the *whole* graph.
4. **Every algorithm knows.** Each inner loop asks whether the neighbour is a phantom and has two bodies.
   In Phantom that question belongs to the layout, and an algorithm cannot ask it.
5. **Betweenness does not fit.** The backward pass reads the successor's distance, path count and
   dependency, which a one-way message cannot fetch. The prototype needs a separate branch for it, with wider
   messages and more synchronisation. Phantom's owners hold their in-edges, so the backward pass is the same
   kind of superstep as the forward one, along reversed edges.

## The other end of the edge: Pregel+, PowerGraph, PowerLyra

"Mirror" means two things. Gluon's, on an outgoing edge-cut, stands for an edge's *destination* and merges
updates. Pregel+'s stands for the *source*. A vertex above a degree threshold hands its neighbour lists to
the machines where those neighbours live, and then sends one value to each machine in place of one along
each edge. Its paper's subject is that this competes with combining: an edge given to a mirror can no
longer be merged with others at the sender, so mirroring every vertex is not best.

PowerGraph splits every vertex's edges among machines, and pays in copies of all the small vertices.
PowerLyra treats the two kinds apart, an edge-cut for low degrees and a vertex-cut for high ones. Its
authors report 3.59 copies a vertex against the grid vertex-cut's 5.76, at power-law exponent 2.2.

Both decide by a vertex's global degree. But what a copy saves depends only on the edges between *two*
nodes, and there the question is a classical one: every cut edge needs one of its ends to carry it, so the
fewest messages is a minimum vertex cover of that bipartite graph. Giving each edge to the end with more
edges in the pair approximates it. Counted on one node of a hash partition, in a dense superstep, as
fractions of full mirroring (counts from the first trials, not times):

| graph | nodes | merge-only: copies, messages | two-sided: copies, messages |
|---|---|---|---|
| R-MAT, 2.7e8 edges | 32 | 0.46, 1.00 | 0.31, 0.59 |
| Chung-Lu 2.2, 2.7e8 edges | 32 | 0.27, 1.00 | 0.22, 0.64 |
| Chung-Lu 2.2, 1.1e9 edges | 1,000 | 0.08, 1.00 | 0.13, 0.89 |
| R-MAT, 6e10 edges | 300 | 0.32, 1.00 | 0.27, 0.62 |

The third row is the limit of the whole family. Spread a graph thinly enough and few edges between two
nodes share an end, so no choice of copies saves much.

## Gluon: the baseline to respect

Two hosts agree once on the order of the vertices they share. A message then holds bare values if all
changed, and otherwise a bitmap or a list of offsets, whichever is shorter. It also knows, from the
partition and from which end of an edge an algorithm writes and reads, when half of a synchronisation can be
skipped. Its mirrors hold only the algorithm's fields.

So the 4 TB of replicas that we set out to avoid are those of engines that copy whole records, and beating those is easy. That
is why Phantom has both `full-records` and a `full` mode that works as Gluon does.

## Gemini: no stored copies, but no bound either

Gemini cuts the vertex range into chunks, balanced by edges plus a weight for each vertex, and stores the
edges twice. When under a twentieth of the edges are active it broadcasts the active vertices, and receivers
fan them out. Otherwise each process reduces its edges into every destination and sends the one result.
These are the two kinds of mirror again, chosen by superstep and not by edge, and neither is stored.

It pays elsewhere. Every message carries its id: 12 bytes for a rank, against Gluon's 4 and a bit. Every
process maps vertex arrays for the whole graph and keeps two buffers for each peer, sized for the worst
superstep, so its memory grows with the cluster.

## Scale: the 2018 study, TRAM, Conveyors, NBX

Gill and others compared partitions on up to 256 machines. Edge-cuts did well on small clusters. On large ones
a Cartesian vertex-cut won, although it made *more* copies and sent *more* bytes; they trace that to the
pattern of communication. In it a host talks only to its row and column of a grid. Gluon's own
documentation advises the change from 32 hosts.

We keep the edge-cut and take the pattern, by routing. TRAM arranges processes in a grid, sends only along
its rows and columns, and aggregates again at each hop: about 2√n buffers in place of n, each fuller. When
its budget is reached it sends the fullest one. Conveyors does the same in one to three hops, and its
interface holds the lesson on deadlock: a process pushes, pulls and advances in *one* loop, so that a sender
with no room is still receiving. `Exchange::has_room` has that contract. The price is that most bytes
cross the network twice, so small clusters send directly.

NBX ends an exchange in which nobody knows who will send to them. A process sends, waits until its own
messages have been received, and then joins a non-blocking barrier while it keeps receiving. There are no
empty messages, where an end marker to every peer costs n² of them. But the barrier starts only after an
acknowledgement, which through a relay is four hops. Phantom instead sums, up the barrier's tree, how many
batches were sent to each node, and tells each what to expect, so the barrier overlaps the last transfers.
That costs counts in the barrier's messages, which NBX was designed to avoid at far larger scales than ours.

## What we did not find

None of the code we read numbers its messages so that a replayed one is dropped, or fences an old membership.
Gluon, Gemini and the prototype run over MPI and end when a process does. See
[own-exchange.md](own-exchange.md).

## Sources

| source | what we read |
|---|---|
| The prototype, `ywwu928/Galois` | at `34a8bfc`: edge inspection in `NewGeneric.h`, `Network.cpp`, `partial_pagerank_push.cpp`; at `614d6dc`: `partial_bc_level.cpp` |
| Gluon (Dathathri et al., PLDI 2018), `IntelligentSoftwareSystems/Galois` | at `b67f942`: `DataCommMode.h`, the distributed applications' README, and parts of the applications. Not the paper |
| Gemini (Zhu et al., OSDI 2016), `thu-pacman/GeminiGraph` | at `170e7d3`: the toolkits and parts of `core/graph.hpp`. Not the paper |
| Pregel+ (Yan et al., WWW 2015) | the abstract, a summary, and `GVertex.h` in `yaobaiwei/PregelPlus` |
| PowerGraph (Gonzalez et al., OSDI 2012) | the abstract and a reader's notes |
| PowerLyra (Chen et al., EuroSys 2015) | the abstract, the README and the authors' announcement |
| Gill, Dathathri, Hoang and Pingali, PVLDB 12(4), 2018 | the abstract |
| TRAM | its chapter in the Charm++ libraries manual |
| Conveyors, `jdevinney/bale` | at `1b8f673`: parts of the README and `convey.h` |
| NBX (Hoefler et al., PPoPP 2010) | its author's `dsde_exchangev_ibarrier.cpp` in `htorst/MPI-DSDE`. Not the paper |
