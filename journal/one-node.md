# Keeping one node busy

**Problem.** [Programs for one job](one-job-programs.md) had cost the night 13 to 16% more processor time. And with groups, most passes run
on one node of many threads, where every serial part shows.

Samples are milliseconds of `perf record` on one node of 8 threads, for one algorithm's jobs of the night, on Chung-Lu with 2e7 edges.
The host was shared. Its speed drifted by a third between runs, so compare a row with the edge reads beside it.

## Vertex maps

| PageRank | its vertex map | reading edges |
|---|---|---|
| 32c87b2, sixteen lanes in vector instructions | 1,623 | 4,732 |
| a closure for each job | 6,009 | 6,446 |
| `send`: a word's messages are computed, and only then stored. Sets are read with plain loads | 4,126 | 5,322 |
| no branch on the number format, or between two floats; no lock on a thread's total | 3,175 | 5,185 |
| arrays start at different places in their page | 2,978 | 4,824 |

The loop had about 105 instructions a visit, and now has about 50. The compiler keeps a container's address in a register only if the loop
has no store, no atomic load (even a relaxed one), and no branch before the check of the container's pass. The first `send` removed only the
first two, and gained little. It also turns every choice between floats into a branch, so `only_if` hides its mask from the compiler.

- **Staging sends inside `Mailbox::send`** would have left programs as they were. We did not build it: a send to a second mailbox needs a
  store in the loop, and that undoes it all.
- **Running the closure on all 64 vertices of a word,** so that it could be vectorised, needs closures that are known to be pure. Not built.
- **We broke sharing once.** Tasks share only the first sweep after a barrier. Clearing a frontier in a sweep of its own made each search visit
  its lane alone, and betweenness's forward sweep went from 1,224 to 2,102. Sets are now cleared inside the superstep, and it takes 685.
- **Emptying unused lanes** rewrote every outbox in every superstep, for 600 to 900. A superstep that repeats the last one now skips it.

## Reading edges

In a small program that reads cache lines at random from 1 GiB, prefetching to the second cache and then to the first took 11.9 ns a line, against
13.4. In the engine it lost: 5,586 against 5,121 for the same reads and stores. It was never landed.

## Serial parts

- A local cascade ran on one thread, and a third of the core numbers' samples were the driver's own. It now runs on all.
- No bound falls below the floor, so histograms do not count it, and many announcements make one random read and not two.
  With the cascade, that took `Staging::flush` from 1,343 to 906.
- Sets are cleared, copied and faulted in by all threads. Mailboxes are not zeroed when their memory is reused. Components find their hub
  from each shard's first member.
- A fork wakes four threads, and each of those four more. We did not measure this by itself.

## Result

`python benchmarks/per_algorithm.py DATA OLD NEW --only night`, 2e7 edges, 4 nodes × 2 threads, the median of three runs in turn. It was taken
before compact copies and the compressed layout.

| core-seconds | payments | Chung-Lu | geometric |
|---|---|---|---|
| 32c87b2 | 34.9 | 45.5 | 29.3 |
| this | 37.5 | 48.2 | 30.5 |

**That wins back only about half of the loss.** The rest is in the vertex maps of PageRank and betweenness.

`python benchmarks/one_node.py BINARY --model MODEL`, 1e8 edges, on an idle 32-core EPYC virtual machine, with compact copies and the compressed layout.
Each cell is 32c87b2 → this, in compute seconds, the least of three. Only the newer binary ran under `perf`. Answers were not verified.

| one job | Chung-Lu | payments | R-MAT |
|---|---|---|---|
| BFS | .023 → **.032** | .030 → **.036** | .028 → **.046** |
| components | .045 → .047 | .054 → .050 | .084 → **.117** |
| PageRank | .42 → .42 | .40 → .43 | .37 → .40 |
| core numbers | 2.09 → 1.84 | 1.42 → 1.32 | 1.30 → 1.29 |
| betweenness | .153 → .123 | .172 → .112 | .100 → .081 |

In that run the whole night took 18 to 20 s against 9 to 11, and was 42 to 47% busy against 71 to 74%. It took nearly as long as its algorithms
did one by one. The scheduler called a pass *wide* by comparing it with the layout, so compression had made most passes take turns.
That rule has been mended since, and this run has not been repeated.

## What is left

In that run, reading edges was 31% of all samples on Chung-Lu, decoding and sifting them 12%, scattering 7%, vertex maps and the other passes over sets 11%,
and waking and parking threads 9%.

- A pass over sets wakes every thread once it is worth waking any. It should wake them in proportion to its work.
- Unmapping sets interrupts every thread, and is a tenth of the drivers' time. A pool that outlives a stage would save that and the page faults.
- Lone core numbers take 65 to 90 PageRank iterations of time on 32 threads, and about 26 of processor time. Their supersteps are too short to share out well.
- Lone searches became slower. We suspect the compressed rows, of which a bottom-up step wants only the first entry, and have not shown it.

## Which pass ends the night

On one node of 32 threads the longest pass started first, and that was PageRank. It keeps nine cores in ten busy by itself. Betweenness does not, and it
then ran last and alone. We tried two other orders, at 1e8 edges on a quiet host. Each cell is one unverified run: the batch's seconds, and how busy the cores were.

| | rough | payments | Chung-Lu | rough on 4 × 8 |
|---|---|---|---|---|
| the longest first | 10.4, 66% | 6.6, 70% | 6.1, 75% | 11.3, 69%, in 3.3 GiB |
| **PageRank after the untried algorithms** | 8.2, 80% | 6.2, 72% | 5.9, 76% | 11.2, 71%, in 4.2 GiB |
| PageRank only when its turn comes | 8.1, 79% | 6.2, 74% | 6.2, 72% | 11.4, 69%, in 3.3 GiB |

A lone node now takes the second. On payments and Chung-Lu it did not change the order, because their betweenness is predicted to take under half a second, so those
columns show only the noise. Several nodes gained nothing, since their PageRank waits at barriers too.
