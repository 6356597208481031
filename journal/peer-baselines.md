# Making the peers as fast as we could

A ratio is only as honest as its denominator. This is how Gemini (`170e7d3`), Gluon (`b67f942`), GRAPE
(`e7c4465`) and GAP (`b5e3e19`) were set up for [`benchmarks/peers.py`](../benchmarks/peers.md). All were compiled
by GCC 12 with `-O3 -march=native`, and run with Open MPI 4.1.4 on one 32-core AMD EPYC virtual machine.

## The graph

Graph500's R-MAT (.57, .19, .19) at scale 24 and edge factor 16, without loops or repeats: 263,428,374 edges.
Nearly half of the 2^24 ids have no edge. Phantom never sees those, while the peers would keep an array slot
for each, so the 8,869,437 others are renumbered densely, in random order. Every format lists the edges sorted
by source. Gemini and Gluon agree that BFS from the hub reaches 7,369,885 vertices and that there are 2,956
components; Gluon and GRAPE, that the 100-core has 536,155 vertices.

## Settings that mattered

Seconds at 8 × 4, one load each, while other work used the host. Only the large differences mean anything.

| question | result | chosen |
|---|---|---|
| Should OpenMP's threads spin? | Gemini's betweenness: 0.74–0.79 spinning, **0.40–0.44** sleeping | sleep |
| Huge pages, through `madvise`? | Gluon's BFS: 0.89–1.30 without, **0.43–0.45** with. Gemini: no clear change | on |
| Pin each process to its cores? | Gemini's betweenness 0.69–0.95; Gluon's BFS 0.45–0.50 | no |
| Leave Gluon a core for its network thread? | BFS 0.61–0.63 with three threads, 0.44–0.45 with four | four |
| Gluon: push or pull, synchronous or not? | BFS: pull 0.73–0.85, asynchronous 0.51–0.61. CC: push 1.0, pull 1.85. PageRank: pull 5.9–9.2, push 9.8–10.2 | synchronous; PageRank pulls, the rest push |
| GRAPE's partition and index? | BFS: segments and sorted arrays 0.12, hash and local 0.13–0.15, segments and hash maps 0.19–0.21 | the first |

The first row corrected us. The first trials had 0.76 s for Gemini's betweenness, which is what we get with
spinning threads; the likely cause is that they compete with its sending and receiving threads. Its BFS likewise fell from
0.33 to 0.17 s, though the denser numbering has a part in that. **The first trials' targets were too easy.**

Huge pages reach Gemini and Gluon, which call `mmap` themselves, through a preloaded library. Two bugs needed
a line each: a Gemini function with no `return`, which crashes when compiled by this GCC, and GRAPE discarding its
edge index when a second PageRank runs on one graph.

Not tried: Gluon's other partitions beyond one PageRank run (the first trials found the 2D cut no faster at 32
processes), and any setting at 32 × 1.

## First figures

`benchmarks/peers.py run results.json --graph GRAPH --gemini DIR --gluon DIR --grape DIR --gap DIR`

Bytes repeated to within 1% and memory to within 2%, whatever the host's load. MB sent, and summed peak GiB:

| | BFS | CC | PageRank × 20 | 100-core | betweenness |
|---|---|---|---|---|---|
| Gemini, 8 × 4 | 229, 4.5 | 939, 3.8 | 5,870, 4.7 | | 510, 4.7 |
| Gluon, 8 × 4 | 105, 5.0 | 184, 7.6 | 1,988, 5.7 | 64, 7.8 | 572, 5.5 |
| GRAPE, 8 × 4 | 97, 18.8 | 392, 19.2 | 5,207, 19.1 | 120, 18.6 | |
| Gemini, 32 × 1 | 641, 16.7 | 2,322, 14.1 | 13,162, 16.6 | | 1,551, 16.7 |
| Gluon, 32 × 1 | 238, 9.4 | 491, 13.3 | 4,505, 10.8 | 134, 13.6 | 1,240, 10.8 |

Times did not repeat: Gemini's betweenness took from 0.40 s to 2.0 s as other processes kept up to 21 cores
busy. Raising its priority did not help, probably because a process that waits for a message gives its core
away. That is why every record carries the other processes' load. The best seen so far, which are **upper
bounds** and not a basis for any ratio:

| seconds | load | BFS | CC | PageRank × 20 | 100-core | betweenness |
|---|---|---|---|---|---|---|
| best peer at 8 × 4 | 5.7, Gemini | 0.12, GRAPE | 0.63, Gemini | 2.4, Gemini | 0.39, GRAPE | 0.40, Gemini |
| GAP, 1 × 32 | | 0.035 | 0.053 | 1.7 | | 0.46 |
