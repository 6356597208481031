# One rule for turns

[The rule as it is now](../docs/recovery.md#every-wait-ends) is in the manual. This supersedes [a claim for every wait](bugs/every-wait-ends.md), and the mends that followed it.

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
| Stopping a load that keeps nothing, with doubling turns | A load of 500 s would take 930, and its visitors would wait 150, 270 and 500 s where they now wait 500 once. A load ends, so it is waited for |
| One rate in seconds a byte for all checkpoints | A tiny pass's checkpoint is all fixed cost. Scaled up, it would price a large pass out of ever being suspended. The last timing is only scaled down |
| Trusting any forecast within a batch | A billion iterations keep to their forecast too. Over a thousand sweeps and over an hour count as endless |

## Wrong guesses

- We removed the rule that a new layout is kept for a second, believing that a stable order is enough. A load that was not allowed to start still dropped a layout to make room, a job built it again, and the leader never
  came to rest. The random test found it.
- We timed a checkpoint from the latest that a pass had begun. A pass that is asked every second begins the next as soon as one is stored, so saving seemed to be free, and took 14% of the time.
- We marked what had been let past a waiter by the clock. A night's first passes all start at one instant, so none counted. Run numbers do.

## What it costs

A visitor beside work that is declared endless starts after 30 s, as before. Beside work that only turns out to be long she waits a minute, and one more turn for each user ahead of her: the last of
40 users whose endless jobs each need all the memory used to start within a minute, and would now start after 20 minutes. A user's load that has read its edges is no longer stopped for anybody.
