# Groups: moving the graph instead of the messages

*Superseded in part.* The forecast was replaced by [dealing work by what the night measures](dealing.md). What a group copies and stores stays.

## The problem

At 32c87b2 every pass spanned every node. On 16 virtual machines of 8 cores, the night on `--model chung-lu --edges 3e8` sent
112 GB, forty times the layout, and each node used about 100 of the 300 core-seconds that it had. Its links carried about
220 MB/s throughout. The batch took 31–34 s, and one machine alone took 84 s.

The same build on fewer machines showed how early the network takes over. One run each, and the answers were not verified:

| machines | load, s | batch, s | sent, GB | 16 PageRanks, s | one PageRank, s | building the layout, s |
|---|---|---|---|---|---|---|
| 1 | 28 | 84 | 0 | 9.5 | 4.2 | 5.6–6.9 |
| 2 | 50 | 161 | 26 | 31.3 | 6.7 | 15–20 |
| 4 | 14 | 83 | 53 | 16.2 | 3.3 | 4.5–4.8 |
| 16 | 4–5 | 31–34 | 112 | | | |

Two machines were slower than one, and four no faster. (The pair were also the slowest machines of the eight.) The topology is
1.4 GB, so sending it once to each of 16 machines costs a fifth of what the messages do.

## What a group needs, and where it gets it

**Properties.** They must not be copied: at the target they are 3 TB. We considered sending every queued filter's verdicts
with the topology, but jobs arrive all night, and a group does not know which it will be given. So a member asks the node that
stores a shard when a pass starts, and gets one bit a vertex. The same request finds string ids.

**Outputs and checkpoints.** There were two choices.

1. A group stores on its own members. Then it depends on nobody else, but a group of one machine has no second machine, a
   result no longer lies beside its ids and properties, and repair would move every part afterwards anyway.
2. A group stores on the shard's usual two replicas. Then nothing about results, repair or resuming changes, but every pass
   depends on every machine.

We took the second and removed its dependency. A member keeps its parts until the commit, and when a replica leaves the ring
the leader sends new routes with a higher version and counts only reports of that version. It costs one more crossing of the
network for each output, since neither copy is local any more.

**The epoch.** A failure used to end it, and with it every run. We expected to need an epoch for each group. It turned out
that nothing needed one: run numbers are never used twice, so a stopped run's messages and files are already harmless, and a
broken link already fails only the exchanges that use it. The epoch now ends when a failure spares nothing, and otherwise once
the cluster is idle, when it clears what stopped runs have left on the links.

## Choosing the size

"The smallest group that fits" is wrong in three cases: for one job, where forming costs more than the job; on one host,
where bytes are nearly free and every group's layout is built on the same cores; and with tight memory, where the smallest group
can run only one lane at a time. So the scheduler forecasts each division with one model (`scheduler/cost.rs`). Its unit is a
*sweep*, one job's visit to every edge. On one of those machines a sweep took 0.2 s, which is 5.5 ns an edge and thread, and PageRank
on 4, 8 and 16 lanes took 6.1, 7.0 and 9.5 s, so a lane that rides along costs about a tenth.

Nothing is assigned to a group ahead of time. Machines differ in speed by a factor of two, and an algorithm's statement of
its sweeps is a guess, so groups take work as they come free. The forecast only limits how long a new pass may be.

## The first runs, and a wrong model

16 machines, chung-lu at 3e8 edges, at 6b3b10d. One run each, not verified. All but the first were on the same loaded snapshot.

| groups | forming, s | batch with forming, s | sent, GB |
|---|---|---|---|
| 16 (the scheduler's choice) | 11–15 | 25.3 | 21 |
| 16, standing from the last batch | 0 | 11.1 | 0 |
| 8 | 13–20 | 55.1 | 37 |
| 4 | 5–7 | 32.4 | 58 |
| 1 | | 38.1 | 111 |

Eight groups of two were the worst of all, and the model had forecast 21 s. Six of the eight groups were idle for the last 15 s while two ran
PageRanks of 12 and 16 lanes. The model had given a lane that rides along a tenth of the *whole* cost of a sweep. That is true
of walking the edges, but each lane sends its own bytes: 16 lanes sent 6.5 times what one does. It had also assumed that a pair of
machines can fill their links, and one connection carried only about half. For the same reasons it chose five groups on payments, which took 24.9 s, with one
pass of 19 PageRanks running alone for the last quarter.

The model now charges bytes by the lane. It also starts the longest *bundle* of jobs first instead of the longest job, because a betweenness job
of 16 sources had been going ahead of 18 PageRanks that took three times as long together.

## Forming was half the night

At first a group took 11 to 15 s to form, and its passes 11 s. Three changes brought forming to about 6 s.

- [The builder](building-layouts.md) became three times as fast, and starts on the first shard that arrives.
- The block between two shards is stored in both, so a group of one had been fetching every edge twice. A member now asks for each shard without the
  blocks that it shares with shards earlier in its own order. Forming 16 groups fell from 21 GB to 10.8.
- Each member fetches in an order of its own, so that 16 machines do not all ask one holder at once.

We did not run passes on the load's layout while groups form. That layout is bound by the same links that the topology needs, so we expected to lose
about what we won. It was not measured.

## What real machines found that the tests had not

- **A pause dissolved every group.** One machine was silent for 1.6 s. When it spoke, the leader dropped whatever had stood in for its stalled layouts, and
  judged that by shared nodes. The load's layout spans the ring, so all 15 other groups looked like its stand-ins, and a batch of 20 s took 43.
  A stand-in must now also be newer than the stall.
- **Interrupted passes piled up** on the first group to be ready, five or six at a time. They now wait for a group that is about to be.
- **A quick first checkpoint.** A pass that waited 2 s for its filters saved at superstep 1, when it held almost nothing, and by that timing was due to save
  its whole state 2 s later. State that has not been timed now counts by its size.

The audit found two more: a fault of a pass over the whole ring stopped every group, and an endless queue that asked for one number of groups shut out a batch that asked
for another.

## The result, and what is left

[Scaling](earlier-scaling.md#with-groups) keeps some of these figures. Its version at 0e244e4 has them all. The case that Phantom is for, a graph that needs several machines, scales: 3.5× from 4 machines to 16.
With memory to spare the aim of 6× was missed, at 5.1 and 4.2. The batch cannot be shorter than forming plus one pass of PageRanks, and splitting that pass further
gains little, because two lanes cost nearly as much as eight. Most machines are idle for the last 4 s.

- The engine that runs inside a group is a fifth slower than at 32c87b2. We guessed that running PageRank on 8 lanes instead of 16 was the cause, and built both.
  On the same nine machines 16 lanes took 92 s against 97 on Chung-Lu, and on seven others 87 against 90 on payments, against 81 and 77 for 32c87b2. So that is a quarter of it, and we
  kept 8 for its memory. [Compressed rows](compressed-layout.md) and [programs for one job](one-job-programs.md) each account for some 3 to 13%.
- Groups of unequal size would help: PageRanks on a few machines together, and the rest on single ones.
- The forecast learns nothing from earlier nights, and knows nothing of what a filter keeps. It was 15 to 30% too hopeful in these runs.
- Six passes at once on a layout that mostly waits at barriers has a unit test, but was not timed against three.
