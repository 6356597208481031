# Slow or dead, and what a lost machine costs

Two goals pull against each other. A busy host must evict nobody, which asks for a long timeout. A night that loses a
machine may take 1.25 times as long, which on a night of 20 s leaves no room for even 8 s of silence.

## False evictions

**Problem.** 1,000 nodes on a starved host were evicted by the hundred. Reading found three ways for a live node to be lost:

1. The leader gave each node 8 s, whatever it saw of the others.
2. A node hung up on a leader that was silent for 8 s, and a closed connection is a failure. One stall of the leader
   thus evicted everyone. It is also how [seed 33 of the audit](audit.md) came about.
3. A call between nodes had a single deadline, so a process that had itself been starved woke and blamed its peer.

**Options.** A longer timeout for everyone makes each real loss dearer. A detector for each node (phi accrual) learns only from
that node's past, and the victim of a long stall has often had none yet. Neither was built. As in Lifeguard, the evidence
is pooled instead: once two nodes have been late and then heard, or while most are late, everyone waits three times as long.
A node now keeps a slow leader while it looks for a successor, and calls count their patience in steps.

**Measured.** 64 nodes ran PageRank at the lowest priority on one core, beside a busy loop whose priority rose every 18 s to the
highest. One run each:

| | nodes evicted | epochs ended |
|---|---|---|
| 6812ba5 | 52 | 3 |
| with the mends | 0 | 0 |

The simulation keeps this: every process stalls again and again, for up to 14 s. With the stretch taken out, 9 of its 20 seeds
end an epoch. A stall that strikes one node for over 8 s with no warning is still an eviction, as it must be.

## Where a loss's time goes

From the leader's log of a night on 16 nodes, on a busy host:

| | seconds | |
|---|---|---|
| noticing | 0.03 if killed, 7 to 8 if silent | |
| waiting for the machine's other nodes to die | 0.24 | Skipping it for a machine's last node was tried. Two tests failed, rightly: a node that only reconnects then misses the new layout |
| the new layout | 0.75 to 0.85 | |
| work done again | up to the longest pass, then 6 | Luck. The wide passes end before a checkpoint would pay |
| a ninth shard on the busiest nodes | at most an eighth of what is left | From the counts, not timed |

Repair was not timed apart. Silence dwarfs the rest.

## Hedging against silence

| option | |
|---|---|
| A timeout of 2 s | Buys speed with evictions: a pause of 3 s would cost every pass its work, and start a repair |
| Give up on a node once its silence has cost as much as giving up would | At most twice the best possible, but still an eviction |
| Build the next layout during the silence | Safe, but saves one second of nine |
| Start the passes again without the machine, and keep the stalled ones too | Built |

While a member is silent the others are idle, so a second attempt takes only memory. Attempts were already unable to mix, and
the first to commit already won, so the nodes needed no change at all.

**Measured** at b628272 plus the first commit of `hedge.rs`, on a quiet 32-core AMD EPYC host, five rounds, answers not verified:
`phantom bench --nodes 16 --threads 2 [--kill-after S [--silently]]`.

| lost at, of the batch | night with no loss, s | killed | silent, with the hedge |
|---|---|---|---|
| 50% | 22.3 | 21.8 | 24.1 |
| 40% | 18.9 | 25.4 | 27.1 |
| 60% | 21.2 | 25.0 | 25.1 |
| 45% | 21.3 | 21.2 | 21.9 |
| 55% | 19.8 | 21.5 | 22.2 |
| peak memory, GiB | 4.4–4.8 | 4.4–4.7 | 7.4–8.4 |

Silence now costs about a second more than a kill, where it had cost 8 to 22. We had expected to measure the hedge and throw it
away, since on a night of an hour it saves nothing that matters. It stays because it meets the goal without touching the timeout.

A hedge that is called off is not quite free: a layout that has begun runs to its end. So after that measurement it was made
shyer. It waits 1.5 s instead of 1.25, and at least as long as the layout should take, and is not tried for a minute after any
late heartbeat. In the starved run above it fired once. A review then found that a pass too large for the others was taken apart during
a hedge, checkpoint and all; it now waits. [The earlier benchmarks](earlier-benchmarks.md#a-lost-machine-and-checkpoints) have the final figures.

## The hedge gives way to a stop

The hedge kept two attempts at one pass, which 25 files had to allow for. With [seats](seats.md) it also did harm: its second layout left the silent machine out, so every survivor built one although a spare was waiting.

| option | a silent loss on the night of 15.8 s | |
|---|---|---|
| The hedge | 1.18 times, measured | Twice the memory, and nothing starts until the eviction if that is not free |
| Wait for the failure timeout | about 1.6 times, since passes would run again after 9 s and not after 2.2 | It breaks the promise of 1.25 |
| Stop at [the price](patience.md), as a slow node is given up | about 1.4 times, at a price of 5 to 8 s | At most twice the best choice, but it breaks the promise too |
| **Stop at a quarter of the price,** without evicting | as the hedge, since that is 1.5 to 2 s there | Built |

The last three rows are worked out from the first and from when each would stop waiting. A stop is the usual path of a lost node, so a spare takes the seat, and there is no second attempt to keep apart.

**What it costs.** A pause of 1.5 to 8 s used to cost only its length. If it is over a quarter of the price it now costs the price too, so at worst five times its length. That happens once in 64 s at most,
since a late heartbeat ends the rule for so long, and never to work whose price is over 32 s.

### Measured without the hedge

`phantom bench --nodes 16 --threads 2 --no-verify`, with and without `--kill-after` half of the batch and `--silently`, three times in turn at e7043591 on an idle machine of 32 cores. These answers were not verified.

| no loss, s | fallen silent, s | ratio | running again after, s |
|---|---|---|---|
| 14.7 | 16.6 | 1.13 | 2.1 |
| 12.4 | 14.5 | 1.16 | 2.0 |
| 12.3 | 17.0 | **1.39** | 2.3 |

So two rounds of three keep to 1.25 times. With the hedge four of five did, and the worst took 1.38 times.
