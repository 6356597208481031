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

## All the figures of 57d4b43

[The manual](../docs/benchmarks.md#beside-other-engines) gives the graph, the machine and the command. A figure is the median run, then the worst.

### One job at a time

Compute seconds, on 8 processes × 4 threads:

| | BFS | CC | PageRank × 20 | 100-core | all cores | betweenness | load |
|---|---|---|---|---|---|---|---|
| **Phantom** | 0.051 (0.062) | 0.15 (0.16) | 1.01 (1.07) | 0.085 (0.096) | 1.65 (1.74) | 0.145 (0.150) | 4.5 (4.7) |
| Gemini | 0.174 (0.181) | 0.76 (0.86) | 3.18 (3.27) | | | 0.545 (0.546) | 9.5 (9.8) |
| GRAPE | 0.142 (0.145) | | | 0.201 (0.209) | 12.9 (13.0) | | |
| the better of those, over Phantom | 2.8× | 5.1× | 3.2× | 2.4× | 7.8× | 3.8× | 2.1× |
| the best time of any peer, in any run | 0.12 | 0.63 | 2.4 | 0.19 | 12.2 | 0.40 | 5.7 |

The geometric mean over the six algorithms is **3.8×**, or 3.2× against the last row. Gluon was slower than Gemini or GRAPE at
everything in earlier runs, as GRAPE was than Gemini at CC and PageRank, so those were not timed again. Phantom's load ends with two
durable copies, and Gemini's in memory.

On 32 processes × 1 thread:

| | BFS | CC | PageRank × 20 | 100-core | all cores | betweenness |
|---|---|---|---|---|---|---|
| **Phantom** | 0.071 (0.091) | 0.138 (0.142) | 1.41 (1.48) | 0.13 (0.17) | 1.87 (1.96) | 0.200 (0.205) |
| Gemini | 0.79 (0.81) | 1.64 (1.68) | 6.35 (6.46) | | | 1.59 (1.61) |
| GRAPE | 0.38 (0.39) | 2.3, one run | 7.5, one run | 0.356 (0.362) | not run | |
| the better of those, over Phantom | 5.3× | 11.9× | 4.5× | 2.7× | | 8.0× |

The geometric mean over those five is **5.7×**. GRAPE's all cores took 75 s in an earlier run.

On one node of 32 threads, where **GAP is faster at searches**, and holds half the memory:

| | BFS | CC | PageRank × 20 | betweenness |
|---|---|---|---|---|
| **Phantom** | 0.036 (0.037) | 0.108 (0.115) | 0.63 (0.64) | 0.17 (0.18) |
| GAP | 0.023 (0.027) | 0.036 (0.039) | 1.38 (1.44) | 0.441 (0.444) |
| Phantom over GAP | 1.58× | 3.03× | 0.46× | 0.39× |

[The journal](lone-search.md) has what was tried.

### One good thread, and Spark

One thread each, one run, side by side on the idle host. These answers were not verified.

| | BFS | CC | PageRank × 20 | betweenness |
|---|---|---|---|---|
| **Phantom** | 0.25 | 0.88 | 18.5 | 1.7 |
| GAP | 0.41 | 1.16 | 46.6 | 9.7 |

**Spark GraphFrames** gave no answer at scale 24. With a heap of 70 GB, its BFS was stopped after ten minutes, nearly all of them spent collecting
garbage. A larger heap or another collector might have finished. So it was timed at scale 22 (2,396,162 vertices, 65,244,367 edges), in
one JVM of 32 threads, against one node at 19cdd35. This is one run on a host that was busy with other work.

| scale 22 | BFS | CC | PageRank × 20 | peak GiB |
|---|---|---|---|---|
| **Phantom**, until its output is stored | 0.07 | 0.09 | 0.40 | 1.0 |
| GraphFrames | 87 | 48 | 88 | 35–43 |

### Two hundred jobs

140 BFS, 30 personalised PageRank and 30 betweenness jobs, each from another source, on 8 × 4. Every tenth of Phantom's was verified.

| | seconds | GB sent | peak GiB |
|---|---|---|---|
| **Phantom**, until every output is on two machines | 10.3 (10.6) | 34 | 6.0 |
| Gemini, one by one, with no output | 127 | 228 | 5.0 |
| the best peer's best time for each algorithm, multiplied out | 101 | | |

That is 10 to 12 times the jobs an hour. **Sharing passes takes more memory than Gemini does**; `--memory` trades it back for time.

### Bytes and memory

The kernel's count of MB for one job, Phantom's with its output's second copy, then summed peak GiB with the load. Neither depends on
how busy the host is. Gluon's come from earlier runs, and the last row from ec6b3d5.

| 32 × 1 | BFS | CC | PageRank × 20 | 100-core | betweenness |
|---|---|---|---|---|---|
| **Phantom** | 12, 3.1 | 19, 3.3 | 2,636, 3.2 | 61, 3.1 | 216, 3.3 |
| Gluon, edge-cut | 238, 9.4 | 491, 13.3 | 4,505, 10.8 | 134, 13.6 | 1,240, 10.8 |
| Gemini | 642, 16.6 | 2,322, 14.1 | 13,163, 16.6 | | 1,551, 16.6 |
| GRAPE | 220, 95 | 968, 98 | 12,551, 23 | 246, 93 | |
| Phantom with `--mirroring full`, by its own counter | 16 | 26 | 4,395 | 62 | 351 |

That build and Gluon both sent 4 bytes a rank, so PageRank's 0.59× is at equal width. Memory is at most 0.33× Gluon's.
