# The superstep's inner loops, and sharing them

*Superseded in part.* The nightly batch now runs on [primitives of its own](one-program-a-pass.md). These kernels serve algorithms that are written for one job.

**How these were measured.** The standard night's jobs, one algorithm at a time, on its graph without padding (5e6
vertices, 9.6e7 edges), 8 nodes × 4 threads on one 32-core EPYC virtual machine. The host was busy with other work, so
the figures are the nodes' user plus system seconds, one run each, and repeat to about 15%. Verified end-to-end timings
are in [benchmarks](earlier-benchmarks.md). To repeat a cell: `phantom bench --pad-bytes 0 --jobs FILE`.

| core-seconds [GB sent] | BFS, 90 | PageRank, 40 | CC, 28 | k-core, 17 | all cores, 9 | betweenness, 16 | sum |
|---|---|---|---|---|---|---|---|
| first engine (82b75ab) | 56 [0.6] | 338 [27.2] | 44 [0.2] | 56 [0.7] | 162 [3.1] | 165 [14.8] | 821 [46.6] |
| prefetch, vector squeeze, narrow path counts | 28 [0.6] | 196 [27.3] | 37 [0.2] | 42 [0.7] | 106 [1.3] | 98 [5.9] | 507 [35.9] |
| and confined lines, forks that do not wait for busy threads (4b06bd1) | 32 [0.6] | 178 [27.3] | 34 [0.2] | 32 [0.5] | 90 [0.9] | 76 [5.7] | 442 [35.1] |
| and confined lanes, shared CC and k-core (706afa0) | 26 [0.6] | 153 [21.2] | 17 [0.3] | 18 [0.7] | 90 [0.9] | 75 [5.0] | 379 [28.7] |

## The first guess was four times too hopeful

We expected 4 ns for each edge of a 16-lane PageRank pass, and the profile showed the two pull loops alone at about 20.
A small program that reads cache lines at random on all 32 cores said why:

| ns a line, by memory for each thread | 1 MiB | 4 MiB | 16 MiB | 64 MiB |
|---|---|---|---|---|
| each read waits for the last | 21 | 113 | 163 | 174 |
| independent reads in a tight loop | 1.9 | 5.0 | 8.7 | 10.0 |
| the same, prefetched | 1.8 | 2.8 | 5.8 | 7.6 |

Our loop was not tight. A mirror has about 11 members, so a mispredicted loop exit emptied the pipeline every few reads,
and the processor never had many misses in flight. A pull now has two phases: collect the slots that are sending, with
no branch, then read them with loads started 48 ahead, across rows. The reading phase now takes about 7.5 ns an edge,
which is the table's floor. **The night is bound by memory traffic.**

The same program showed a fault on a 4 KiB page to cost ten times as much for each byte as one on a huge page, so
every large array asks for huge pages. Threads that touch one such page together each clear their own, so new arrays
are touched once, in parallel.

Small arrays had a worse problem, which showed only on one node of 32 threads: BFS took 0.14 s there and 0.06 s on eight nodes. A bit
set is read before it is written. The read maps the kernel's shared page of zeros, and the write must then replace it and interrupt
every other thread. Making bit sets resident when they are made (faf9b4f) cut a search's system time from 3 core-seconds to 0.2, and
its time to 0.06 s, on an idle host.

## Are lanes still worth it, when they miss the cache?

One lane's shares fit in cache and sixteen do not, so we doubted it. Ten unfiltered iterations:

| lanes | 1 | 4 | 8 | 16 |
|---|---|---|---|---|
| core-seconds | 10.1 | 16.4 | 22.3 | 35.4 |
| for each job | 10.1 | 4.1 | 2.8 | 2.2 |

A single job whose filter keeps few edges takes 5 to 7, so lanes win there too. We did not build a separate layout for
each filter. Bytes, though, grow with lanes exactly: sharing saves time and no network.

## Stored copies, or merging on the fly

Both, by width. A dense superstep never stores a merging mirror's value: the sum goes straight into the batch. A sparse
one pushes into a stored inbox, unless the update is 64 bytes or wider. Those inboxes would take more memory than the
edges, so the push only marks mirrors, and they pull. Read copies are stored so that the receiver can pull. When a pass
does not fit in `--memory` that way, nothing is stored (`Copies::Streamed`) and read copies are pushed on arrival.

## Not sending what nobody wants

Most jobs are filtered, and a sender cannot see a remote vertex's filter. One superstep of signals from the subgraph
tells every line whether its far end holds anything, and one of 16-bit masks tells which lanes. PageRank under
`risk >= 0.5` alone sends 18% of the unfiltered bytes. Within shared passes the union of the filters is nearly everyone,
so whole lines saved nothing (27.3 GB before and after), and lanes saved 22%.

## No atomic on an edge

A push stages updates by stripe, and applies 512 under one lock with their inboxes prefetched. We did not build
compare-and-swap on each edge: it cannot merge a 128-byte update. A hub's list is cut into pieces of 65,536 entries that
threads share, and the two-sided rule has already spread its edges over all nodes.

## What is left

PageRank's time is now flat across reading edges, merging arrivals, the vertex loop and TCP. All four shrink only with
fewer lines or closer neighbours, which is a matter of [placement](placement-of-vertices.md). [What came after it](after-placement.md).
