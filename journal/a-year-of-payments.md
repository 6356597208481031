# A year of payments

## The question

A large network carries 6.4e8 payments a day, so a year is 2.3e11 rows with times and amounts, of which a day is replaced each night. What would that take, and what would break first?
[The first try](real-size.md#a-year-of-payments-at-a-thousandth) at a thousandth of that size was stopped in its second night, with 4 of 200 answers checked.

## Three nights at a thousandth

`python3 -m benchmarks.money year --nodes 4 --memory 14GiB --verify 4` at ecdfacab, once. It has 2.3e8 rows between 3.0e6 accounts, in 6.3 GB of Parquet.
**That build merges carried rows (2be424c7), which is not in 0.2.** So in 0.2 the second and third loads cost more than here.
Its four nodes of three threads ran at a low priority on an overloaded host, so the seconds say little. Each cell has seconds, and then core-seconds.

| | night 1 | night 2 | night 3 |
|---|---|---|---|
| the load, which from the second night has `--like` | 18, 143 | 19, 64 | 10, 72 |
| memory before it and at its peak, GiB | 0.1, 7.1 | 9.8, 11.1 | 9.4, 11.0 |
| days that it read | 365 | 10 | 4 |
| the analysts' 200 jobs | 473, 2,063 | 375, 1,997 | 327, 2,108 |
| their peak, GiB | 17.3 | 14.3 | 15.1 |
| their passes, and GB sent | 155, 55 | 154, 52 | 154, 52 |
| the export, of 5.9 GB | 16, 44 | 9, 39 | 7, 42 |

One copy of a snapshot is 2.1 GB, or 9.2 bytes a row, on all three nights. Both later loads kept the placement. They read more than a day because 365 days share 128 [origins](carried-rows.md).

`--like` took 121 core-seconds in the first try, and that is the figure for 0.2, which does not [merge carried rows](carried-rows.md#merging-in-place-of-shuffling). **We had also thought that it doubled the load's memory, and that was a wrong reading.**
The peak counted whatever the nodes still held from the night before, which is nearly 10 GiB here. The benchmark now prints that too.

## Which answers were checked

**60 of the 600, and all agreed:** on each night the five jobs of four other analysts, which are one job of each of the twenty kinds. They were read from the export, and compared in every row and column.
On each night one more job counted and summed every stored row by its payer, and DuckDB agreed with that too.

| checked by | jobs a night | |
|---|---|---|
| `phantom verify`, reading only the rows that pass their filter | 9 | bfs, temporal_reach, cycles, scc, cc, betweenness, two summaries, and leiden by its conditions |
| DuckDB | 4 | degree, two aggregates and a summary |
| NumPy, SciPy and igraph | 7 | bfs, temporal_reach with paths, sssp, two PageRanks, kcore and triangles |

`phantom verify` alone could not do it. For all 200 jobs on 5e6 rows, where it agreed, it took 406 core-seconds and 2 GiB, which here would be five core-hours and 90 GiB a night.
The twenty took five to six minutes a night, so all 600 would take nearly three hours (`--verify 40`).

## On 300 machines of 256 GB

**This is a projection.** It takes 32 cores and 10 Gbit/s for each machine, which would hold 7.7e8 rows, or 3.3 times as many as the whole of this run.

| for each machine | a thousand times this run, over 300 | what that leaves out |
|---|---|---|
| processor time of a night | 7,300 core-seconds, which is 610 core-hours in all, and 4 minutes | With cores half busy, and twice the cost an edge, it is 15 minutes |
| the first load | 480 core-seconds | Reading 6.3 TB from the lake, which at 100 Gbit/s in all is 8 minutes |
| memory | 58 GiB | More mirrors |
| disk | 28 GB, for two copies of two snapshots | 20 GB for each snapshot whose accounts have 1 KB of properties, the results, and scratch files |
| sent by the jobs | 180 GB, or 2.4 minutes | Up to fifteen times that, or 36 minutes |
| the export | 20 GB, and 5.9 TB in all | 8 minutes at 100 Gbit/s in all |

The bytes are the least certain. On four nodes an account has at most three remote copies, so there is at most one message slot for 23 edges. On 300, nearly every edge that is cut may have its own, and two rows in three
join different shards. So expect a night of half an hour to an hour, bound by the links.

## What would break first

1. **The links.** Every analyst has a window of their own, so 200 jobs are 154 passes. At the 160 MB/s that [our rented machines](real-size.md) carried, the jobs' bytes would take from 19 minutes to 4.7 hours.
2. **The export,** which is nearly three times the snapshot, every night, because most jobs have a row for every account. With `--join` a shard's file could near the 5 GB that S3 will copy.
3. **The number of accounts.** 3e9 is 70% of 2³². Beyond that a graph is placed by hash, so `--like` has no placement to keep and shuffles every row, and `leiden` and `triangles` are refused.
4. **Writing the year anew each night.** `--like` stores 4.2 TB and sends half of that, to change a 365th of the rows. It is only 3% of the night's processor time, but a fault in that stretch [repeats all of it](bugs/faults-outpace-a-load.md).

Memory has room for four times as many rows. A node may have 2³² edges in a job that reads rows, and would have at most 1.4e9.
