# The load on uneven machines, in little memory, and at the real size

**Problem.** The load was nearly half of a night on 16 machines, and a third of it on one. [The last attempt](load-beside-the-batch.md) had found
a flat profile and blamed the links. Under a tight `--memory` jobs waited for all of it, and a lost machine cost more than it should.

Unless it says otherwise, a figure is from 8 virtual machines of 8 cores, at 1.5e8 edges with 128 bytes of padding, which gives each machine
what it has at 3e8 on 16. The command is `benchmarks/machines.py run … BUILD:MODEL:1.5e8:jobs=0` with `PHANTOM_LOG=debug`, whose lines end the
phases. There were four such sets of machines, and one build's load varied by a fifth within a minute, so we compared phases and core-seconds where we could.
`benchmarks/load.py` prints the same phases on one host.

## Where it stands

The load alone at 3e8 edges on 16 machines, a fifth set, in alternating runs. **The aim was 0.6, and it is still missed.** The machines were noisy: up to a
quarter of some machines' time was stolen, and one slow disk added 2 s to a run.

| | 37d3a4b, s | 4f6a16c, s | medians | before | MB that a machine sends | summed peak, GiB |
|---|---|---|---|---|---|---|
| rough | 12.8, 14.3 | 8.8, 11.5, 8.8 | 0.65 | 0.66 | 1,435 → 1,075 | 7.0 → 9.8 |
| payments | 13.0, 17.2 | 7.7, 10.9, 9.3 | 0.62 | 0.75 | 1,345 → 960 | 6.9 → 9.1 |
| Chung-Lu | 6.9 | 4.8, 4.9, 5.6 | 0.71 | 0.84 | 660 → 670 | 4.4 → 8.7 |

37d3a4b's other run on Chung-Lu took 10.9 s, and is left out because it began while the input was still being written. On 8 machines, payments took 0.63 of its time and Chung-Lu 0.65.
The peak is about 1 GiB more than at 0e244e4 on rough and Chung-Lu, probably because rows now travel while the layout is built. A night's peak is about three times the load's.

What is left is mostly bytes. The slowest machine's link carries about 200 MB/s, so rough's 1,075 MB are 5 s of the 8.8. The rows are 310 MB, and cannot start
until their vertices are placed, as long as a row is stored with its vertex. Registering the ghosts is 150 MB, and could overlap the reading.
By our estimate, sorting keys, arcs and edges before they are sent would save a tenth of the bytes. We built neither.

## The slowest machine sets the pace, and it was in the kernel

A payments load at 481b9b3 took 9.8 s, in which the cores were 29% busy. The mean hid what mattered. Half of the machines needed three times the
processor time of the others for some phases, and the rest waited for them:

| core-seconds on one machine | reading | sampling for the placement | clustering |
|---|---|---|---|
| the four quick ones | 0.8 to 1.1 | 1.6 to 2.1 | 1.2 to 1.8 |
| the four slow ones | 3.2 to 4.8 | 4.5 to 5.9 | 1.7 to 2.6 |

`perf` on a slow one, in slices of 0.1 s, showed three causes. None of them shows on our own host.

1. **The heap was trimmed after every task.** A task's temporary arrays came to over 2 MiB, so glibc gave them back, which interrupts every other
   thread, and the next task faulted them in again. The ends of edges are now two lists of 32-bit numbers that are rewritten in place, and an arena may keep
   a 256th of `--memory`, up to 4 MiB. (With 16, which we measured, a night's peak on 4 nodes rose from 1.62 to 1.73 GiB, and with 4 to 1.63.) The slow machines' sampling fell to 2.4 to 3.0 core-seconds. The smaller lists gave most of that.
2. **A layout's counters were read before they were written.** Each page was first the shared page of zeros, and then copied, with the same interrupts.
   That took 0.7 s of all cores. They are now made resident first. Later the layout's two dozen calls of `malloc_trim` took 0.6 s in the same way, because the rows
   kept touching what was given back. The heap is now trimmed there only when a sixteenth of it is free. We did not measure that change by itself.
3. **Memory beyond a core's own cache is slow there.** A lookup in the dictionary takes 43 ns, against 10. We guessed that threads were taking lines from each other,
   and prefetching for a write and giving each table its own lines gained a quarter on Chung-Lu, but little on payments. We then guessed that it was the TLB, which batches four times as large would spare.
   They made it worse, 3.0 to 4.6 core-seconds against 2.2 to 3.5. Smaller batches changed nothing on our own host. **This is not mended,** and costs 0.3 s.

Every node also registered its ghosts with the same shard of a peer first, so that peer's threads queued for one lock. Staggered, the phase
took 0.17 to 0.29 s on Chung-Lu, where it had taken 0.31 to 0.37 on another set.

## When the rows should travel

The rows are a third of the bytes, or half on Chung-Lu, and packing and laying out need almost none. We built three orders.

| the rows start | set | payments, s | Chung-Lu, s | Chung-Lu's blocks are packed at, s |
|---|---|---|---|---|
| beside the shuffle of the edges, as before | 2 | 6.2 | 3.6 | 2.8 |
| **when the edges are shuffled** | 2 | 6.2 | 4.1, of which 0.8 is one slow disk | 2.2 |
| beside the shuffle | 3 | 6.1 | 5.0, 4.8 | 3.7 |
| half beside it, and half when the blocks are packed (b85eba2) | 3 | 6.6, 6.1 | 4.8, 4.1 | 2.8, 2.6 |

The totals cannot tell them apart. But a batch waits for the layout and not for the last row, and the second order starts the layout soonest and has the least code.

## What did not pay

- **Label propagation in turns.** If half of the vertices decide first and the others hear of it, a sweep does more, so we hoped for four sweeps in place of seven.
  Labels then flood weak communities before they have formed. Thousands of messages on 16 nodes, from `benchmarks/placement.py`, at 2e7 edges:

  | | payments | rough | geometric | cnr-2000 | roads |
  |---|---|---|---|---|---|
  | **up to seven sweeps, all at once** | 1,856 | 1,767 | 114 | 4.3 | 1.6 |
  | five | 1,894 | 1,818 | 112 | 4.3 | 1.6 |
  | four, the quiet half first | 3,072 | 3,146 | 115 | 3.8 | 1.6 |
  | four, the busiest quarter last | 2,265 | 2,851 | 119 | 3.8 | 1.8 |
  | four, the busiest eighth last | 1,837 | 1,822 | 114 | 4.2 | 1.5 |
  | seven, with two rounds of refinement in place of four | 1,935 | 1,921 | 114 | 4.3 | 1.6 |

  One order is as good, but its neighbour is 22 to 61% worse, and we would be tuning to our generators. The search keeps its rounds. It now has tasks
  smaller than a shard, and sends a place in 12 bits or so where it took 22. These variants were switches, and were not committed.
- **A radix sort of the blocks.** In a program of its own it took 9.5 ns a link against 15.4 for 36,000 links, but 22 against 19 for 570,000 and 52 against 28 for 4 million.
- **Wider windows.** The properties' exchange was open from the start, and halved the topology's buffers. Opening it late changed nothing that we could measure
  (payments 6.6 and 6.1 s, against 6.0 and 6.3). We kept it, because in a large cluster the number of open exchanges also decides whether batches take two hops.

## One node does not win its placement back

Load plus batch, in seconds, for the standard night on single machines. Each pair is from one machine, and half of them ran the placed night first.

| | placed | by hash |
|---|---|---|
| payments | 12.4 + 14.3, 10.5 + 13.7, 14.4 + 17.5, 10.2 + 12.9 | 6.3 + 14.2, 8.9 + 15.7, 7.4 + 15.9, 10.6 + 16.5 |
| rough | 16.8 + 30.8, 13.6 + 27.8 | 8.2 + 25.9, 11.0 + 26.3 |
| geometric | 11.8 + 13.6, 12.1 + 13.7 | 7.4 + 16.0, 9.8 + 18.2 |

The night is 10% shorter by hash on payments and 20% on rough, and even on the geometric graph, which has the most to gain. So one node places only for
2,000 sweeps or more. It still places a sparse graph, and one whose night it does not know, since that may be the first of many.

## Jobs start early in little memory

A load that is short of memory was promised all of it until it ended, so no job could start. At the real size every load is. But what is left after the topology, the
rows, needs only buffers. It now has a quarter of the load's budget, of which it uses under half, and each node says what it still needs. An awaited load that is short of
memory also builds no layout: the scheduler would have counted it twice, and may want groups. Payments, one run each, with the old behaviour behind a switch:

| `--memory` | the load keeps its memory | it gives way |
|---|---|---|
| 640MiB | 9.1 + 16.3 s | 9.0 + 12.2 s, with the first pass at 7.8 s |
| 2GiB | 8.1 + 9.8 s | 7.7 + 8.5 s |

Jobs start only 1.2 s before the end, so most of the 4 s at 640MiB must come from the different passes that the scheduler then formed. We do not count on that.

## A lost machine

The survivors used to wait out the failure timeout, which at this size is longer than the load. Passes hedge, but two attempts at a load cannot run side by side,
because the second needs what the first has saved. So it is the problem of renting skis: the attempt is stopped when the silence has lasted as long as the work before it, and
a machine that was only paused costs at most about twice its pause. A long load waits for the timeout as before.

The first run of that showed why the batch after a loss had been slow. When the shards do not divide evenly, the scheduler chose another assignment than the load's,
and built the layout a second time, in 1.55 s. A large cluster has such a number of shards even when it is healthy. It now keeps the load's.

`rough:3e8:memory=2GiB:groups=4` on the fifth set took 10.0 + 18.3 s, and with `lose=load@4` it took 14.6 + 20.5 s (one run each, not verified). That is 1.24 times the
healthy night, where the aim allows 1.25 times and 8 s besides. The placement had just been saved. On 8 machines, with the search lost, payments took 11.7 + 13.7 s.

## A second reading, with 6e10 edges in mind

We found nothing that could lose data or give a wrong graph, and no count that passes 32 bits at 3e9 vertices. These are estimates for 100 machines of 32 GiB, not measurements.

| what would have gone wrong | now |
|---|---|
| The edges and keys that are saved for another attempt take about 12 GB a machine, on a disk of 24 that must also take 11 of shards | A node with less than twice their size free drops the keys once they are registered, and the edges once they are shuffled |
| A chunk of 6,000 rows was scattered over 800 to 4,000 shards, a few rows to a message, at a fixed cost for each column | Chunks are joined until there are 32 rows for each shard |
| The edges make about four sections, whose values were fetched afresh for the probe and again for the sample | Those of three sections are kept |
| A placed shard's block with itself was sorted again each time that it grew fourfold | Only if memory is short |

What is whole on one node is bounded: 262,144 vertices of a coarse level, and 32,768 witnesses in a barrier. The search is still lost with a machine until it has ended.
