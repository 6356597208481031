# Racks

## The problem

Partners were neighbours by name, and hosts are named after their racks. With 6 racks of 4, pausing one rack for 90 s made 2 of 2 snapshots and
every result unreadable, since every result has a part on every shard. Naming the rack with `--machine` let one host of each rack join,
because all had the same default name.

## One order cannot serve both ends

The ring's order did two jobs. Ranks, groups and runs of shards follow it, and want a rack's machines together. Partners followed it too, and want them apart.

| option | why not |
|---|---|
| Interleave the racks in the ring | Every group would span all racks, and shards with the most edges between them would be in different racks |
| Second copy on the idlest machine of any other rack | Most pairs of machines become fatal: 1,188 of them at 300 machines, against 300 ([counted earlier](placement-of-copies.md)) |
| Pair whole racks, machine by machine | The loss of a rack doubles one other rack's work, or makes the rest fetch it. Uneven racks need rules of their own |
| **Keep the ring rack by rack, and choose partners on a second order, round which each rack is spread evenly** | Chosen |

On that circle a lost rack leaves gaps at even distances, so matching spreads its work with no shard fetched. That is counted for 4 racks of 4, 3 of 100 and 15 of 20.
Uneven racks need no rule: a machine takes the nearest two in each direction that are in another rack. The fullest node then has the least that is possible in nine of
the ten shapes of `placement/tests/racks.rs`, and 1.06 times that for racks of 10, 5, 3 and 1.

What it costs: with equal racks, a rack's partners are all in the two racks beside it, so repair after its loss goes through their two uplinks. In return only those two
racks are fatal beside it. And a node that takes over shards after a failure now has two runs of them and not one longer run, which cuts a few more edges. Neither was timed.

## Without labels

The two halves of the names stand in for two racks, but only in the circle's order. As a hard rule they would give the third of three machines a copy of everything.
That put partners exactly half the cluster apart, which is in one zone if names are dealt to two or four zones in turn. So an even number of machines, from eight up, now
stand on the circle by the longest odd stride under a half. The price is that two to four pairs fall within one half of the names. Six machines have no such stride, and an odd number has no circle of odd distances.
Existing copies on neighbours stay, because moving half of a cluster's data on a guess is worse than asking for labels.

## Wrong guesses

- We first treated the last name and the first as neighbours. That broke the circle at one place, and the greedy choice of the idlest partner carried the error all
  the way round: at 16 machines, half of them used four partners and not two. Only clusters of up to four machines need that rule.
- Runs of shards took turns by `shard % run`, which drifts when runs differ in length. It had been harmless by luck. On the circle it made a node fetch a shard after a
  single loss at 255 and 300 machines. Turns now go by a shard's place in its own run.
- That was still luck: with the odd stride, 12 of 126 sizes from 8 to 1,000 fetched a shard or two after one loss. Nodes with a short run looked idle, and drew copies from the wrong side.
  Penalising far partners made it 38 sizes. Counting a short run as full made it none, but only with one node a machine: with 16, the regular links left too little choice.
- A sum runs at each shard's first replica, which had been whichever was less loaded. With four machines in two pairs, two nodes then did all of it. The first replica is now the one whose run has the shard.

## Waiting for what may come back

Jobs whose snapshot lacked a shard failed after 64 s, and stayed failed when the rack returned at 90 s with all its data.

| option | |
|---|---|
| Wait while any node is down | One machine that died last week and was never drained would hold up, for six hours, jobs whose holders have come back blank |
| Keep each shard's holders in the catalogue | Exact under a new leader too, but it brings back all that [the inventory](placement-of-copies.md#not-built) spares us |
| **Remember in the leader which shards each node took with it** | Chosen. A new leader must take any unheard node for a holder, which errs towards waiting |

Giving machines up only takes them out of the roster. It needs no state of its own, deletes nothing, and is undone by starting them.

Loading the snapshot again used to fail its open jobs, which had failed already in any case. Now they would be failed by the very step that mends them, so they move to the new
snapshot if its input is the same. A script that then calls `rerun` finds nothing to do.

## Checkpoints under frequent faults

A pass's first checkpoint was due after a second for each 2 MiB of state, counted afresh in each attempt, so a restart every 12 s kept a batch at superstep 0 for ever. We could have sent the rate of
faults to the engine with each order. The leader asks for the checkpoints instead, because it can then react in the middle of an attempt, uses the same order for a node that gets `SIGTERM`, and asks for nothing in
a night without faults. Its cost is the time from the request to the commit, which overstates the stall, so it errs towards fewer checkpoints. The rate comes from the last gap alone: a mean would let one quiet week hide a storm.
