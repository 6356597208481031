# What faults cost a night

## The problem

Each fault had a test that the night survives it, and nothing said what it costs. `benchmarks/faulty_night` strikes the long night, checks every answer,
and reads results all along. It binds each node to its own cores, or the survivors would inherit those of a lost machine.

All figures are single runs of `--edges 6e7 --pad-bytes 16 --nodes 8 --threads 1 --memory 640MiB --restart-every 15` on four cores of a host that had up to four times as much work
as cores. The healthy night took 38 to 47 s, and its load 10 to 16 s, so **a ratio can be a third off**. The logs, and not the ratios, chose the mends.

| fault | aim | 8f6c7d99 | with the mends below |
|---|---|---|---|
| a machine falls silent at the busiest moment | 1.15 | 1.12 | 1.67. None of them concerns it. The host was slower, and the fault struck when memory was full |
| a rack falls silent halfway | 1.5 | 1.49 | 1.37 |
| a restart every 15 s | 2 | 1.16 | 1.78, on the slower host |
| a rolling restart, each process as soon as the last is back | 1.5 | | 1.38, and 1.06 once the leader handed over too |
| the same, spread over half the night | 1.5 | 1.67, all in the batch | 1.98, all in the load |
| spot nodes double the cluster | 0.75 | 0.85 | 0.83, 0.91 |
| they fall silent halfway | 1.1 | 1.28 | 1.41, and 1.25 once their stalled passes were dropped |

A later build, whose load [carries its rows](carried-rows.md), took 1.11 times as long without one machine, and 1.70 times with a restart every 8 s. Its healthy night took 0.95 of one with no checkpoints.

No healthy night wrote as much as 5 MB of checkpoints. A rack of 20 was lost from 300 nodes with `lose_rack --edges 2e6 --jobs 12`, and two copies were back after 5.3 s.
All 12 answers were right. That was one run on four shared cores, so it times the coordination, and not the copying of much data.

## What the logs showed

| found | mend | by itself |
|---|---|---|
| The leader hedged against the first machine of a silent rack, and the new layout stalled on the second | It waits until the rack's other machines have spoken or are overdue too, and then leaves all out | Passes ran again 3.4 s after the loss, where it had been 10.8 |
| Passes that silent spot machines had stalled kept the memory for 6.4 s | They are stopped at once | The last row above |
| Spot nodes idled for 12 s of a batch of 20, because the others had no memory for a second layout | When the ring grows by half, the passes save and the old layout is dropped | They computed after 1.6 and 2.0 s |
| `SIGTERM` to the leader cost the running passes all 5 s of their work | It has them save, as a node does | The fourth row |
| In a rolling restart, about half of the checkpoints were asked for in fear of the next fault | A stop that was announced, and has lost nothing, does not count as one | Not timed |

**Our wrong guess** was that putting spot nodes to work sooner would meet their aim. It changed nothing that this benchmark can see: at this size eight nodes are not much quicker than four, and the new layout takes a
fifteenth of the batch. The rule stays for passes that last minutes, where that has not been measured.

## Checkpoints

A pass waited until all but the last of its parts had been sent. With eight shards a node, it also compressed them on one thread.

| option | |
|---|---|
| Reserve memory for a copy of the state | It would cost every healthy night lanes, for checkpoints that it never makes |
| Spill the parts to a scratch file | It writes them once more, to the disk that is the bottleneck. The page cache hides that only where memory is spare anyway |
| Encode more shards at once where memory is spare | That memory cannot be taken back, so a pass that starts just then could be stopped at the limit |
| **Keep encoded parts in spare memory, and drop them under pressure** | Chosen. It costs one checkpoint at worst, since that attempt then waits for the disks as before |
| **Compress a part in blocks, on all threads** | Chosen |

Two nodes of two threads, 4e7 edges, and links and disks of 75 MB/s, two runs each. The two changes were not timed apart.

| checkpoint | stopped its pass, before | after | was stored in |
|---|---|---|---|
| 16 PageRanks, 50 MB | 0.79, 0.76 s | 0.31, 0.40 s | 1.35 s, before and after |
| the same later, 16 MB | 0.15, 0.13 s | 0.04, 0.04 s | 0.45 s |
| betweenness inside a round, 109 MB, three passes at once | 1.6 to 1.8 s | 1.2 to 1.6 s | 3 s |

What is left of the last is gathering each level's numbers, on one thread for each shard. But those serve only the round that is under way. Between two rounds the same job saves 7 MB, so checkpoints now wait for that
moment if it is near, and are due there by the size of the sums. PageRank already left out its mirrors and its second half.

## What is not mended

- **A hedge needs memory.** When the stalled passes fill it, nothing starts until the eviction, 6.4 s later. Stopping them would make a short pause cost more than its length.
- **A load keeps little.** With a restart every 2.4 s it made no progress at all, and a restart of the leader begins it again.
- **Every restart rebuilds the layout on all nodes,** which took 1.2 s, even if the same node is back at once.
- **Loads do not use spot nodes.** A shard is built on a node that keeps it, and the loss of any member costs a load most of its work. So they would gain only while they stay.
