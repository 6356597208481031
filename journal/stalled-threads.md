# Threads that do not wait for a stalled one

## The problem

In the tenth's load one machine lost 55% of its time to its host. Steps that only compute took it 2.4 times as long as the median machine, as that share predicts. But reading took it 6 times as long for
each row, and registering 3.4 times with a quarter of the edges. At the real size the median machine lost 23%, and cores were 19% busy.

The first guess was the superstep loop, whose bursts end for all threads when one finds nothing to do. But that machine always had work, so its bursts were long. What the slow steps had in common was a lock
that every task needs: each batch of edges visits every table of the dictionary, every bin of a sorter and every stripe of a spill buffer. While the host has taken away the core of a thread that holds one, all others stop within a task.
A thread that is woken then takes long to start, and the lock may be handed to it meanwhile.

## How it was measured

Programs that compete for the cores showed nothing, since the scheduler favours threads that have slept. So a preloaded library gave each worker thread a timer, whose signal puts it to sleep wherever it is.

Seconds for 3e7 payments on one node of eight threads, in debug builds on a busy host. A thread runs for 3 ms and sleeps for 9, on average. Two runs each, in turn.

| | reading | probing | sampling | edges to their blocks | packing | the load |
|---|---|---|---|---|---|---|
| before | 8.6, 8.4 | 4.8, 4.6 | 3.4, 3.8 | 3.0, 2.9 | 1.3, 1.1 | 31.8, 29.9 |
| now | 4.9, 5.9 | 1.5, 2.0 | 1.9, 2.1 | 1.7, 1.6 | 1.2, 1.1 | 20.9, 22.6 |

With stalls of 20 ms after 2.5, on two nodes, the load took 36 s in place of 50, and its reading gained nothing. The changes were not timed apart, but each phase has its own.

## What was built

| lock | now | phase |
|---|---|---|
| A sorter's bin, a spill buffer's stripe | The words or the frame are left for the lock's next holder | sampling, edges |
| One shard's table, notes or inbox | The message is left to the thread that is at that shard | probing, ids, rows |
| A table of the dictionary | The thread needs an answer, so it reads another batch meanwhile, with up to four in hand. Then it tries again every 50 µs | reading |
| A shard's degrees | They are atomic | registering |
| The fragments of long messages | They are copied outside the lock | all |

Reading at first still slept on a table's lock when it had nothing else to do, and the table above is of that build. But the lock is then handed to the sleeper about once a millisecond, for fairness, and is of no use until that
has woken. Trying again instead took the `shuffle` example from 17.1, 18.4 and 23.6 s to 12.5, 9.8 and 10.9 (R-MAT, 2e7 edges, 128 shards, stalls of 20 ms after 3).

No more than 512 KiB is left at one lock. Beyond that threads wait as before, which keeps the memory bounded.

## What did not pay, or was left

- Threads stop for the sink after every 4 MiB of pieces, and each time wait for the longest task. With 24 MiB, packing rows took 8.5 and 10.2 s against 8.0 and 9.8, so it was not kept.
- The exchange's own lock is also handed to sleepers. With the standard library's, a load on two nodes took 12.3, 12.9 and 13.4 s against 14.1, 13.7 and 13.6. That is little, and passes were not timed, so it is unchanged.
