# Thin supersteps: one trip across the network

**Problem.** A rough night has thousands of supersteps with almost nothing in them, and where only one group fits, they are the
night. On 16 real machines such a superstep took 5 to 6 ms, where a message takes about 1 ms each way. The [barrier](barriers.md) went
up a tree of two levels and down again: four trips, one after another. Beside a dense pass it was far worse.

**How it was measured.** `crates/bsp/examples/thin.rs` runs supersteps on a node's real threads and sockets for 0.8 s a trial. An *empty*
one is only a barrier. In a *thin* one every node sends 64 bytes to every other, and a *small* one also has 0.4 ms of work for each thread.
A second pass may compute on all threads, or send 3 MiB to every node in each of its supersteps. The machines were virtual, with a round
trip of about 2 ms through tunnels that use their own cores. Figures are means in ms, one for each run. "Before" is 89ea58a. The options were
switched by environment variables that were not committed.

## The barrier's shape

| 16 machines of 2 cores | trips | empty | thin | thin, beside computing | thin, beside sending |
|---|---|---|---|---|---|
| one tree, 8 children each (before) | 4 | 5.4, 5.4 | 5.9, 5.6 | 10.4, 8.7 | 43, 41 |
| 4 trees whose roots report to each other | 3 | 3.6 | 4.2 | 7.8 | 37 |
| one root with 15 children | 2 | 2.5 | 3.1 | 6.4 | 25 |
| **all report to all** | 1 | 2.7, 3.0 | **2.5, 2.8** | **5.3, 5.8** | **19, 21** |

| 4 machines of 8 cores | | | | | |
|---|---|---|---|---|---|
| one root (before) | 2 | 2.0, 2.6 | 1.8, 2.2 | 4.1, 5.2 | 15, 14 |
| **all report to all** | 1 | **0.96, 0.92** | **0.89, 0.97** | **2.0, 2.5** | **8.5, 8.6** |

| 64 machines, a thread each (44 of them have 1 core) | | | | | |
|---|---|---|---|---|---|
| one tree, 8 children each (before) | 4 | 7.4 | 10.2 | 15 | 226 |
| 16 trees whose roots report to each other (7b1be88) | 3 | 6.5 | 13.4 | 21 | 207 |
| **one root with 63 children** | 2 | **5.0** | **9.3** | **14** | **149** |
| all report to all | 1 | 22 | 30 | 40 | 222 |

**Choice.** Each machine has a tree of its own. Up to 16 machines, the roots all report to each other. A report leaves in the same write as
the batches for that machine, so a thin superstep costs no more than an empty one. Beyond 16, the roots are children of rank 0, and beyond 128
several machines share a tree. Nothing was measured between 16 and 64 machines, or above 64. That bound was 64 at first. By the rows above, a star of 128 should take about 8 ms alone, as two levels would,
and a third less than they beside a dense pass, which is where a night's barriers are. On one host the tree is as it was.

Every root merges the same reports in rank order, so all still get the same bits. The price is bytes: among 16 machines a barrier's value crosses
the network 240 times instead of 30. And 16 machines still take 2.5 ms and not 1, for the slowest of 240 messages decides, and each costs processor time in the tunnels.
Among 64, batches go by relays, which wait for the barrier's counts before they forward, so a thin superstep takes a third trip.

**Wrong guess.** I expected 16 roots to serve any size. At 64 machines they gained nothing over the old tree, and a plain star beat them.

## Wake-ups and system calls

| rank 0, a thin superstep | processor time, µs | threads that went to sleep |
|---|---|---|
| 4 machines | 208, 281 → 150, 140 | 3.4, 3.5 → 3.0, 3.2 |
| 16 machines | 750, 502 → 336, 319 | 11.9, 15.0 → 6.3, 7.6 |

Among four machines `strace` shows one write and one read for each peer. The thread that serves sockets wakes the driver once, when all has come,
and no helper wakes. On one host, which was overloaded sevenfold so that only processor time means anything, an empty superstep cost rank 0
0.6 µs alone (with 8 threads or 32), 21 µs among 4 nodes, 59 among 16 and 96 among 64. A whole iteration of PageRank over 400 vertices took under 20 µs on
one node. So the engine adds little, and nothing was changed there.

## Beside another pass

**On the cores.** A fork used to keep its helpers to its end, so another pass's fork ran on one thread. Now [forks share them](threads.md). On one node of
8 threads a small superstep beside computing fell from 2.7 to 0.85 ms. On 4 machines that alone gained nothing (7.9 ms with either pool and the old barrier). A likely cause is that
two drivers, seven helpers and the tunnels want more than eight cores, so on some machine a thread is always put off for a time slice.

Telling the kernel did not clearly help, and is not done. Slices of 0.1 ms for drivers and sockets took that small superstep from 6.0 and 6.3 ms to 4.2 and
4.7, but a thin one from 2.0 and 2.5 to 2.2 and 3.1, and changed nothing on 16 machines. `SCHED_IDLE` for helpers did about the same, and would starve them on a shared host.

**On a link.** A barrier waits behind whatever a dense pass has in flight. Those bytes have left the process, so no order of its own queues would help,
and CUBIC in place of BBR did not (8.7 ms). Only less in flight does:

| what a dense pass may have in flight | 4 machines: thin | its own superstep | 16 machines: thin | its own superstep |
|---|---|---|---|---|
| 3 MiB (before) | 8.5, 8.6 | 44, 43 | 19, 21 | 236, 260 |
| 1.5 MiB | 4.3 | 43 | 16 | 274 |
| 0.75 MiB | 3.2 | 55 | 13 | 319 |

These rows were measured by shrinking the whole pool of buffers. So while several exchanges are open, each may now have 1.5 MiB in flight, but no hop
is cut below 256 KiB. That is the second row on 4 machines, and the first on 16, where the dense pass would pay for it. It was not timed again in that form.

## What the tests found

- The exchange's fault tests dialled hosts in the same instant in which those bound their ports, and passed by the luck of their seed. With the old
  barrier, three of six other seeds failed so. Hosts now listen first, as real nodes do, and the seed and the checks are the same.
- The new timing made the simulation miss a slow link. That link had held up everybody's first measurement, the low speed was taken for typical, and no link was ever
  suspected again. Repeating only implausibly low measurements still missed one seed of 12. The first comparison of links is now always made twice, and 20 seeds of 20 find it.
