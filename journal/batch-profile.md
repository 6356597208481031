# Where the batch spends its processor time

## The problem

After its load, [the long night](long-night.md) took as long at 141a13fc as at 4da87425, though many kernels had changed. Its memory had risen by a quarter since ed4ce26a.
Those kernels had been tuned on nodes of under a million vertices, and nobody had profiled the night itself.

## The profile

One run of 2c3c7b0a under `perf`, on a busy virtual machine with 32 cores of a fifth-generation EPYC. It took 2,993 core-seconds, of which the load had 965. These answers were not checked.
The machines that had timed it before needed 4,500, so **most of the gap between their 3.2 µs an edge and a lone node's 1.1 is a slower machine.** Here the batch takes 2.0.

| of the batch's 1,960 sampled core-seconds | | its largest parts |
|---|---|---|
| PageRank | 490 | summing 16 lanes 161, settling 45, the code for the wire about 190 |
| betweenness | 459 | pushing 90, pulling and merging 82, the sieve's masks 80, setting aside and settling 63 |
| the operating system | 270 | fresh pages 78, waking threads 70 |
| the C and Rust libraries, and TLS | 216 | `malloc` and `free` 37, copying and clearing 32, encryption 15 |
| the engine's shared loops, and what was inlined into forks | 129 | the sieve of peeling 22, tails 21 |
| peeling | 117 | finding and reading rows 61 |
| decoding lists | 114 | |
| searches and components | 110 | |

It ran six full passes. So the suspects of narrow passes and of more passes were wrong, and output is about 2%.

- **The code for the wire is a tenth of the batch,** and buys nothing over loopback. It is what [the tenth](the-tenth.md#the-third-question) gained by, so it stays. A second, plain code for fast links could save at most that tenth, and would pay for twice the bytes in sockets.
- **Most of the rest waits for memory.** We had guessed that the placement loses its order on large nodes. It does not. We replayed the lists of a node of 3.8 million vertices through a modelled cache of 8 MB, and
  a third of the entries missed. That is the share of the model's edges that go anywhere. A sum of sixteen lanes takes 3.7 ns an entry, or 11 ns a miss.
- **The memory is two passes at once.** The log shows betweenness beside PageRank, in 1.36 and 1.69 GB a node. We take it that betweenness did not fit there before [it shrank](paths-on-machines.md#memory), and have not shown that.

## Timing on a busy host

Two runs of one build differed by a fifth, which hides most changes to a loop. So a throwaway build held all variants of each loop, chose one at random for each chunk, and summed the cycles by variant.
All variants then share the same minute, neighbours and data. Four nodes agreed on the order of the variants, and mostly on their ratios within a few percent.
The figures are ns, on `lifted` at 2.5e8 edges and 4 × 1, whose nodes are as large as the long night's. They are of one kind of processor.

| loop | before | kept | what was kept | what lost |
|---|---|---|---|---|
| betweenness's sieve, an entry | 3.2 | 2.1 | masks into the first cache, 256 ahead | no fetch 4.3, 96 ahead 2.4, a whole chunk into the second cache 3.4 |
| the same, in a second run | 1.8 | 1.5 | single loads for the gather instruction | 512 ahead 1.9, a whole chunk 2.4 |
| pulling and merging, a link | 21.6 | 17.8 | rows into the first cache | only the line that has the lanes: 19.5 |
| pushing what has arrived | 30 to 38 | 25 to 31 | the same | fetching its senders too |
| pushing within a node | 26 to 40 | 17 to 26 | the same, and its senders are fetched | |
| setting counts aside, a member | 24 | 10.4 | the first cache, and a line of lanes at once | either alone: 16 and 19 |
| the equation, a member | 35 | 27 | the first cache | vectors, 25, which also fetched the jobs' sums ahead. That fetch was kept, and not timed apart |
| a search's sweep, an entry | 2.7 | 1.6 | 256 ahead, for 48 | 128 ahead 1.8 |
| the sieve of peeling, an entry | 2.1 | 1.1 | fetching at all, 256 ahead | 128 ahead 1.3 |
| a scattered row | 35 to 53 | 31 to 49 | the offsets' headers are fetched too | a deeper pipeline |
| PageRank's sum, an entry | 3.7 | 3.7 | nothing | the second cache 4.0, 64 ahead 4.5, 256 ahead or past the caches 3.7 |

Fetching betweenness's rows 24, 96 or 160 ahead changed them by under 4%. Fetching the degrees and the next rows before PageRank settles gained nothing.

**Two earlier choices were reversed.** [Fetching into the second cache](gathering-paths.md) had won in a small program that did nothing but gather. The engine's loops also mispredict a branch for each row, and probably
wait for the second cache after each. And [a plain loop over the masks](paths-on-machines.md#the-sieve) had lost because it was tried without fetching ahead.

## Numbers that no vertex had

Shards have equal work, so their vertices differ. A node gave each of its shards as many numbers as the largest needed, and on the node that we counted 11% were unused. Every array of every pass had room for them,
and no reservation did. A table of where each run starts now takes the place of the arithmetic.

| state, GB, at 2.5e8 edges | before | after |
|---|---|---|
| PageRank | 3.89 | 3.58 |
| betweenness | 4.50 | 4.03 |

Finding a number's shard is now a binary search of about 130 starts, where it was two divisions. That was not timed.

## All together

One run each of `python3 -m benchmarks.long_night --edges 2.5e8 --nodes 4 --threads 1 --pad-bytes 0`, twenty minutes apart on a busy host. Only the second column's answers were checked.
The first two columns differ in much more than this entry's changes.

| | 4da87425 | 9c7fb906 | with `--by-user` | with `--searches` |
|---|---|---|---|---|
| seconds after the load | 112 | 77 | 71 | 84 |
| core-seconds after it | 367 | 274 | 279 | 306 |
| in betweenness's own loops; in PageRank's | 90; 73 | 58; 69 | | |
| peak memory, GB | 9.5 | 6.7 | 11.0 | 6.6 |
| jobs that were stopped and resumed | 57 | 0 | 0 | 0 |

The slowest of 129 searches took 1.0 s. **The batch takes three quarters of the processor time, where the aim was half.** No loop has over a twelfth of the long night's batch, and the largest gained from none of five variants.

## The other misses

- **One node against the plain programs.** On payments at 5e7 edges and four threads, the batch took 24 and 23 core-seconds and they took 15.1. That is 1.5 times, for an aim of 1.3. That run was not profiled.
  In the profile above, decoding lists and fresh pages, which they are spared, are a tenth.
- **The threads that serve sockets.** In a night of 1e8 edges on 4 × 8 with TLS, held to four cores, the busier link thread took 0.59 s for each GB sent, for an aim of 0.35. The main threads, which serve calls and copies,
  took 2.4 together with the coordinator's. Encryption is a small part of either. [The designs that were weighed](link-threads.md#not-built).
- **Many nodes** were not timed again, so [1.8 and 4.2 times one node](paths-on-machines.md#more-nodes) stand, and so does [1.6 times in tight memory](memory-buys-lanes.md#tight-memory).
  Part of it does not depend on the graph: with TLS, 64 nodes took 55 core-seconds for the batch at only 1e5 edges.
- **Message slots** on rough at 5e7 edges and 64 nodes are 7.37 million against `full`'s 9.52, or 0.77. [A third node](third-node.md) reached 0.64, and was not kept.

## Other graphs

Nights of 1e7 edges with seed 7, on 4 × 1 with TLS. One run each, in turn, on a host so overloaded that seconds say nothing. The new build's answers were checked.

| 4da87425, then 9c7fb906 | core-seconds | the batch's MiB sent | peak MiB |
|---|---|---|---|
| rough | 27, 23 | 512, 409 | 457, 540 |
| Chung-Lu | 31, 25 | 898, 722 | 492, 532 |
| hyperbolic, on which nothing here was tuned | 23, 18 | 117, 117 | 390, 445 |

So these small nights take 8 to 18% more memory. We did not look for the cause.
