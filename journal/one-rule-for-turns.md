# One rule for turns

[The rule as it is now](../docs/groups.md#every-wait-ends) is in the manual. This supersedes [a claim for every wait](bugs/every-wait-ends.md), and the mends that followed it.

## The problem

At 4da87425 a user with nothing running was promised a turn within a minute. A night has 40 users and takes longer than a minute, so a healthy batch suspended its own passes:
16 times and for 162 GB of checkpoints at 6e9 edges on 16 machines, and twice in the first 15 s of a night of 1e8 edges on four nodes. A claim also started its pass in whatever
memory was free, and so did any job whose batch had no pass running. Forty users' batches therefore ran as 30 to 37 passes, where one batch took 8 to 12.
[No schedule keeps the minute](bugs/turns-that-no-minute-holds.md), and the attempt had taken eight files, 1,200 lines and 31 constants.

## The design

One comparison decides everything: running work is *long* if it is expected to go on for a minute, and for 20 times what suspending it would cost.

- **Deadlines** come early only beside long work. A healthy night has none, so it keeps the order that ends it soonest, whoever its jobs are for.
- **A pass is thin** only beside long work. Otherwise it waits to be full.
- **Only long work is suspended,** at a point where it has kept what it did, and only if a budget that earns 5% of the time has the price.
- **Backfilling has one rule** for overdue work and for the first in line: others pass while earlier work is in the way anyhow.

## Options that lost

| option | why not |
|---|---|
| A deadline after 30 s, whatever runs | Every user of a real night is then overdue, and the order is that of submission. Overdue work ignores slots, so twelve passes start at once |
| Earning the budget only while somebody waits | It gives the 5% and "far longer than it costs" in one rule. But a visitor beside a job that has run for hours waits 20 checkpoints' time for nothing |
| Charging lost work to the budget | A pass that never saves loses time 20 times as fast as the budget earns it, so it could never be stopped. It is stopped after two minutes instead, and that time doubles |
| Waiting for every load that keeps nothing | We chose this first, since a load of 500 s takes about twice that if it is stopped with doubling turns. But a user's load can be of any length, and a job that needed its memory had not started after an hour. Only the operator's is waited for |
| One rate in seconds a byte for all checkpoints | A tiny pass's checkpoint is all fixed cost. Scaled up, it would price a large pass out of ever being suspended. The last timing is only scaled down |
| Trusting any forecast within a batch | A billion iterations keep to their forecast too. Over a thousand sweeps and over an hour count as endless |

## Wrong guesses

- We removed the rule that a new layout is kept for a second, believing that a stable order is enough. A load that was not allowed to start still dropped a layout to make room, a job built it again, and the leader never
  came to rest. The random test found it.
- We timed a checkpoint from the latest that a pass had begun. A pass that is asked every second begins the next as soon as one is stored, so saving seemed to be free, and took 14% of the time.
- We marked what had been let past a waiter by the clock. A night's first passes all start at one instant, so none counted. Run numbers do.
- We asked again every second while a pass was saving, and asked passes on a load's preview, whose checkpoints cannot be committed. Both stored checkpoints that the budget had not paid for.

## What it gains

`benchmarks.long_night --slow --by-user --searches --edges 2.5e8 --memory 1100MiB`, on 16 nodes of 2 threads and a quiet host, in alternating runs with every answer verified.
The new build, 2a7c49d3, also has the changes of [the next section](#memory), so these figures do not tell the two apart.

| | 4da87425 | 2a7c49d3 |
|---|---|---|
| the night, s | 76.9, 76.7, 70.8 | 75.3, 67.9, 66.0 |
| of which the batches | 48.2, 52.6, 47.3 | 49.5, 44.4, 42.5 |
| core-seconds | 1,562, 1,620, 1,478 | 1,504, 1,381, 1,333 |
| passes | 37, 23, 32 | 14, 12, 12 |
| jobs that were stopped and resumed | 0, 6, 6 | 0, 0, 0 |
| the slowest of about 60 searches, s | 2.7, 12.3, 2.4 | 0.72, 0.47, 0.47 |

The rule by itself was run on `lifted` at 1e8 edges, on nodes of one thread and 800 MiB. These are single runs on a busy host, and their answers were not checked.

| core-seconds (passes) | 4da87425: one batch | forty | the rule: one batch | forty |
|---|---|---|---|---|
| 4 nodes | 154 (9) | 188 (37) | 137 (7) | 138 (21) |
| 8 nodes | 152 (8) | 214 (30) | 150 (6) | 173 (23) |

About a dozen of the forty batches' passes were single short searches, which now share a pass. The first batch to arrive still starts up to three thin passes before the others have come.
Holding every pass back in case more jobs follow would delay each lone user, so that was not built.

## Memory

Sixteen lanes of betweenness reserved about 550 bytes a vertex: 128 for numbers, 96 for levels, 128 for the sums of 16 jobs, 41 for tails, and three eighths of the first three for a checkpoint.

- **A round now holds the sums of at most eight jobs,** which saves 88. A night's rounds have two or three. Many jobs of one source each now run eight at a time, which was not timed.
  A bound from each job's number of sources would save 33 more, but sources that a filter drops would then leave lanes empty.
- **Levels were left alone.** A vertex is in few levels, but the counts that the backward pass sets aside use most of what that spares.
- **The largest pass starts first.** Betweenness used to find no room once PageRank had begun, and ran last and alone.
- **Memory is not given back as lanes end.** Betweenness and PageRank hold their rows until the pass ends, and the passes whose lanes do free memory take a fifth of a night.

## What it costs

A visitor beside work that is declared endless starts after 30 s, as before. Beside work that only turns out to be long she waits a minute, and one more turn for each user ahead of her: the last of
40 users whose endless jobs each need all the memory used to start within a minute, and would now start after 20 minutes. The operator's load is no longer stopped for anybody once it has read its edges.
