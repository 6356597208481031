# A load in fewer bytes, with smaller tasks

## The problem

On [the tenth](the-tenth.md), 8f6c7d99 loaded in 247 s with its cores 32% busy, and sent 52 bytes an edge. The slowest of those machines carried about
110 MB/s, so **a byte there costs as much as 70 ns of one core.** Almost any coding repays itself at that price.

Unless it says otherwise, a figure is from `benchmarks/load.py lifted:2e8:0 --nodes 16 --threads 2 --memory 850MiB --slots`, which gives an edge the
memory that the long night does. It ran on four cores of a busy host, where one build's core-seconds varied by a fifth. Bytes and slots repeat.

## Where it stands

`benchmarks/load.py lifted:1e8:128 --nodes 8 --threads 1`, three runs in turn. *Now* includes [vertex tables that are not shuffled](wide-tables.md).

| | seconds | core-seconds | MB sent | summed peak, MiB |
|---|---|---|---|---|
| 8f6c7d99 | 26.4, 23.8, 21.1 | 64.5, 67.8, 65.2 | 4,553 | 2,520 |
| now | 27.4, 19.0, 18.1 | 57.9, 58.9, 56.1 | 3,253 | 3,170 |

With no `--memory` the peak is a quarter higher. We did not find out how much of that is the wider window of the upload, and how much the vertex table's early copy.

## What each change gained

Each acts on phases of its own, which is how they are told apart. One run each.

| change | phase | core-seconds | MB |
|---|---|---|---|
| edges go through a distributed sort | to the blocks, and packing | 28.1 → 19.2 | 1,369 → 997, with the fetch of locations |
| so do arcs | sampling | 17.5 → 12.7 | 874 → 645 |
| eight vertices vote at once | clustering the finest level | 14.5 → 7.1 to 8.7 | the same |
| | refining it | 9.4 → 3.7 to 4.8 | the same |
| contraction's arcs go through the sort | contracting it | 8.5 → 7.9 | 512 → 431 |
| small numbers are not as wide as the largest (`Frame::skewed`) | reading and registering | the same | 937 → 921 |
| | clustering | about 1 more | 869 → 776 |
| tables under 2 MiB share huge pages | the dictionary | 17 to 23 → 11.4, but the kernel took 7 more to clear them | |

**The distributed sort** (`bsp::Sorter`). An edge used to be sorted by holder in batches of 32,000, which made messages of 250 edges, then by block at its
receiver, and then by comparison. Now all threads gather one shard's edges, up to 65,536, and sort them by their top 16 bits, which then cost two bits
in place of sixteen. Receivers only file bytes. A radix sort had [lost](load-on-uneven-machines.md#what-did-not-pay) on whole blocks, which leave the
caches; a band does not. Sorting all of a node's edges first would save five bits more, but the links would wait for it.

**Votes.** A row has about ten arcs, so a table of counters paid a wrong branch for each row and a dependent store for each arc. Rows are now sorted by
length and stored eight abreast, and every two arcs are compared. That is 120 comparisons for 16 arcs, and about a cycle an arc. What is left is
the gather of the neighbours' labels, 4 ns each, which is this host's price for a miss of the caches at any distance of prefetching from 64 on.

**Small tasks.** Building a level and contracting it had one task for each shard, eight on a node, and no thread received while it ran one. On the tenth
that was 10 s with two cores busy. A task is now up to 16,384 vertices. A full spill buffer used to write all of itself on one thread while the others waited, and
now writes its excess while they go on. Neither shows on two threads, so neither has a figure here.

**The end of a load.** On the tenth, 31 s passed between the last block and the start of the layout. The saved edges were spilled first. Each topology was
larger than the upload's window, so the local disk, the link and the other disk took turns. And a load without ample memory left its layout to the jobs, though
it fitted twice over. Now all three overlap if there is room. The vertex table is also copied during the reading from 32 bytes a row on, since
the tenth has 56 and so waited for the topology. None of this has been timed on real machines by itself.

## Message slots stay the same

On 16 nodes. The coarse levels' luck moves a count by about 3% either way.

| | 8f6c7d99 | now | without `INERTIA` |
|---|---|---|---|
| payments, 2e8 edges | 17,304k | 17,401k | 17,398k |
| lifted, 2e8 | 15,213k | 15,247k | 15,363k |
| rough, 5e7 | 4,332k | 4,237k | 4,415k |
| geometric, 2e7 | 114.5k | 113.7k | 113.7k |
| hyperbolic, 2e7 | 229.8k | 230.4k | 232.7k |
| chains, 2e7 | 1,428 | 1,206 | 1,183 |

`INERTIA` gains about 1% on average, which is within the luck. These runs sent every arc that left a small cluster, which on lifted made contraction
dearer than it had been: 14.8 core-seconds and 650 MB. So vertices with many such arcs give half again. With that, and with parts that are made even, lifted has 15,520k slots.

## What did not pay

- **Fewer rounds of clustering.** Four in place of seven left only 2% more slots, but more clusters to contract. It seemed to send more, 1,704 MB against 1,525,
  but that sum had missed the finest level's clustering, so four rounds may really save bytes.
- **Thinning the arcs that leave a cluster.** We guessed that a few hundred arcs would find a cluster's 16 best neighbours. Halving them from 64 members on
  saved 250 MB and cost 11% more slots, and from 512 members on 4%. It now begins at 2,048 members, where it only bounds a task.
- **More rounds, or 32 arcs, on the coarse levels,** which cost next to nothing. At 5e7 edges they left 1 to 9% more slots.
- **A dictionary without branches.** Comparing a line's four cells at once took 4.3 core-seconds against 4.0, where tables had huge pages. Seven tenths of its samples
  are on the prefetch. It stays because the table of strings looks ahead with it.

## Edge columns and UUIDs

1.5e7 rows of payments from Parquet on four nodes of one thread, three runs in turn. *Now* includes other changes of the same day, such as the rows' origins.

| core-seconds; MB sent | 8f6c7d99 | now |
|---|---|---|
| integers | 7.4, 7.5, 7.0; 312 | 6.4, 5.8, 6.0; 264 |
| with `amount` and `ts` | 11.0, 11.1, 9.9; 565 | 9.8, 9.5, 8.8; 402 |
| UUIDs | 11.2, 12.0, 11.8; 461 | 10.5, 10.6, 11.0; 414 |

**Edge columns** travel as cents and seconds where a frame's values are exactly that. They add 9.2 bytes a row in place of 16.9, of which 4.7 are their second copy,
and the peak fell from 910 to 545 MiB. They still cost 220 ns a row against 225: the profile stays flat, and the scaling takes what a radix sort saves.

**UUIDs miss their aim of 1.4 times the integers, at 1.76.** Of the 4.6 core-seconds between them, Snappy takes 1.0, copies of the text 0.6, the second miss of the caches
0.9, and registering, ranking and moving the distinct ids 0.9. Remembering the cell that the look ahead found, and fetching both lines of the input's string, took
12.2 to 10.7. UUIDs inside the cells would end the second miss, and leave 1.6.

## What is left

Bytes that one of the tenth's nodes sends, in GB, by our reckoning: the vertex table 2.8, the ghosts' keys 1.8, their ranks and locations 1.6, the search 3.6,
the edges 1.8, and the blocks with their second copies 2.3.

- Ghosts that were registered in order of key would cost 45 bits and not 64, and their ranks could come back as a bitmap. That is about 1.1 GB.
- Splits are dealt before the load starts, so all wait for the slowest reader. That was 18 s on the tenth, which the vertex table's copy now fills.
- The tenth's search brought 0.59 of the weight together, where graphs of 2e8 edges get 0.73. We could not make that happen on one host.
- `O_DIRECT` was not built. Copying into the page cache was 0.3% of the samples here, and the real machines' disks were five times as fast as their links.
- The generator itself is 100 ns an edge of these figures.

## On a quiet machine

4da87425 and 705569b9 took turns on 1e8 rows, with 8 nodes of 4 threads (`benchmarks/load.py DATA --nodes 8 --threads 4 --no-phases`).
These are medians of three runs, whose answers were not verified.

| before, after | seconds | core-seconds | MB sent | peak, MiB |
|---|---|---|---|---|
| integers | 3.72, 3.25 | 87, 76 | 2,865, 2,411 | 2,289, 2,512 |
| UUIDs | 10.73, 5.99 | 281, 141 | 10,136, 3,968 | 2,457, 4,096 |
| wide vertices | 10.36, 3.65 | 189, 86 | 8,315, 3,909 | 3,050, 2,538 |

The peak rose by a tenth for integers, and by two thirds for UUIDs. After one more day, `--like` took 0.56 of a fresh load's
core-seconds and 0.45 of its bytes (`benchmarks/nights.py --edges 1e8 --nodes 8`, two runs).
