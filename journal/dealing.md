# Dealing work by what the night measures

This supersedes the forecast of [groups](groups.md), and the rule for wide passes in [scheduling](scheduling.md).
Its model and its verdict on groups are superseded in part by [what holds a batch on real machines](batch-on-machines.md).
[The rules as they are now](../docs/groups.md#how-work-is-dealt) are in the documents.

## The problem

At 37d3a4b a rough night of 3e8 edges on 16 machines took 8.8 s to load and 71 s to run, in 86 GiB, with the cores 20% busy.
The scheduler forecast the night once, formed 16 groups, and never changed its mind. Nothing could split or move a pass, and a
wide pass kept its turn through hundreds of thin supersteps.

All figures are from `benchmarks/machines.py` on 16 virtual machines of 8 cores, with a round trip of 2 ms and links of about 230 MB/s,
on `rough` at 3e8 edges unless they say otherwise. **Each is one run, and its answers were not verified.** The machines differ in speed by
a factor of two, the same night varies by a tenth, and the kernels and the load were being changed meanwhile. So compare only
within a table. Times are the batch's, and memory is the sum of the nodes' peaks.

## The design

- **One model, of three terms:** walking edges, sending bytes and waiting at barriers. Each is a count times a rate, and each
  rate is replaced by what passes report. Of the first two the larger is exclusive, and the rest is shared among the passes that run at once.
- **Groups** are chosen by Graham's bound: forming, plus the work over their number, plus the longest turn.
- **Passes** are sized by guided self-scheduling (Polychronopoulos and Kuck, 1987): a quarter of a group's share of what is left.
- **How many run at once** is not predicted at all. A node reports how busy its cores are, and idle cores get another pass.
- **At the end** idle machines take half of a long pass's turns, or the whole pass from its checkpoint.

We did not build the finer design, in which a running pass takes a new source whenever a lane is free. Lanes whose dense levels
fall in different supersteps share nothing, so a turn of 16 sources is the natural unit, and a pass of a few turns is as fine as that.

## Groups no longer pay at this size

This was the surprise. The new kernels send 23 GB, and a night is about 900 core-seconds, so there is little left for groups to save.

| `--groups` (at 50ca133) | load + batch, s | peak, GiB | sent, GB | busy |
|---|---|---|---|---|
| not given: 1 | 9.8 + 12.0 | 28 | 23 | 53% |
| 1 | 9.5 + 11.7 | 32 | 22 | 49% |
| 2 | 8.7 + 15.0 | 44 | 20 | 45% |
| 4 | 9.3 + 18.9 | 65 | 15 | 34% |
| 8 | 9.6 + 38.9 | 74 | 14 | 20% |
| 16 | 9.3 + 20.7 | 88 | 12 | 38% |
| not given, `--memory 2GiB`: 1 | 11.7 + 15.8 | 18 | 24 | 46% |
| not given, `--memory 1GiB`: 1 | 9.8 + 20.0 | 11 | 25 | 38% |
| not given, `--memory 640MiB`: 1 | 10.7 + 29.5 | 6.8 | 33 | 37% |

Earlier, Chung-Lu took 21.0 s in one group, 21.8 in three and 19.8 in 16, and payments 11.8 in one and 12.5 in two.

Our first model chose two or three groups on all three graphs. It was wrong in three ways. It took one lane as the longest piece, but a group is held
up by a whole turn. It left out a second that forming takes at any size. And it cannot know a graph's depth beforehand: the pass with the
core numbers took 400 to 830 supersteps where 70 were assumed, and was the last to end on every graph. One group
gives such a pass all the cores once the others have ended, and a small group does not. So new groups must now promise a quarter, not a tenth.

The assumed rates are thus fitted after all, to these machines. They decide only until a pass has been measured, but in a night
of 12 s that is when nearly everything is decided.

## How many passes at once

One group, no limit on memory, at 31f5446.

| | s | peak, GiB |
|---|---|---|
| up to 5 | 14.3 | 23 |
| up to 8 | 14.1 | 29 |
| up to 12, until the cores are 90% busy | 16.2 | 50 |
| up to 8, with no optional memory | 15.5 | 34 |
| up to 8, and passes of several turns before their algorithm is measured | 14.0 | 34 |

The machines are never 80% busy, because every superstep waits for the slowest of them, so the limit decides. More passes only
lengthen each superstep of the longest chain: about 10 ms alone, and 23 ms among twelve. We took six.

Holding an unmeasured algorithm to one turn a pass (2d5893e) gained nothing, and every pass touches new arrays, which costs these machines
two core-seconds for each GB. We removed it.

On one host our first rule ran all wide passes at once, in 2 to 2.5 times the memory of 37d3a4b. There no link makes a pass wait. So on one
host passes are not cut, and a second wide pass starts only when the cores are seen to be idle.

## Tight memory

With `--memory 1GiB` one group first took 43 s at 17% busy, and two groups 28 s. Optional memory had made each betweenness pass 590 MiB where
330 would do, so nothing fitted beside it, and the job at the head of the queue held back smaller ones of its own batch. Now optional
memory yields to waiting work, a smaller pass may go first, and a pass may start at half its width on idle cores.

We also tried to narrow the *first* pass, so that two or three always fit (2d5893e):

| a pass takes at most | s |
|---|---|
| all the memory | 23.6 |
| half | 21.9, 25.1 |
| a third | 27.8 |

Narrow passes hide each other's barriers but have more of them, so it is a draw, and we removed it. Where only one pass fits, cutting is a pure loss: at
512MiB each job of 9 to 16 sources ran alone in two turns of 8, and the night took 70 s. Such passes are no longer cut.

At 358MiB, which is 20 bytes an edge, a pass of each of the five algorithms ran and no job had been refused when we stopped after 40 s. But betweenness ran two
sources at a time, and one job took 9.5 s, so the night would have taken minutes. The aim was twice the time with no limit.

At 1e9 edges the night took 30.7 + 48.8 s in 99 GiB with no limit, and 29.9 + 59.1 s in 55 GiB at 5632MiB, where a group needs four machines. Both ran in one group.

## Faults and short searches

| `--memory 2GiB --groups 4` | load + batch, s | against the healthy night of the same build |
|---|---|---|
| a machine falls silent 9 s into the batch | 8.1 + 25.4 | 1.13 |
| one link at 200 Mbit/s throughout | 12.8 + 22.6 | 1.23 |

With one group at 1GiB a silent machine cost 14 s, of which 8 are the failure timeout: there is no room for a second layout meanwhile.

The slowest of 48 two-hop searches took 0.71 s with no limit. At 1GiB one of 52 took 2.7 s, because a job of the night had waited
three seconds for memory, and such a job held back every express. Now one express at a time may pass it. The slowest of 62 then took 0.73 s.
With `--groups 4` at 2GiB the first search took 2.8 s, because no layout stood until the groups had formed, and the other 55 at most 0.3 s.

## What only real machines showed

- A machine was found slow, and its seven healthy neighbours then **stood idle for 20 s.** Keeping the other group alone looked almost as quick as
  forming a second, since the bound left out the passes that were running. It counts them now, and of two close divisions takes the one that uses more machines.
- The leader asked the algorithm about every companion in turn, each time parsing all the pass's jobs, and did so again at every tick while a pass waited for
  memory: three million allocations under its lock. It now bisects.
- Running short passes on the ring while groups formed (8bba3c0) never happened on any night. We removed it in 69ab2aa.

## Tests

We neutralised each of 28 constants of the policy in turn, each of seven measurements, the three kinds of help and `dispatch::express`. At first
twelve of them broke no test. Two constants turned out to be needless, and the rest now have tests.

## What is left

- **The scheduler is no smaller:** 3,200 lines where it had 2,460, with about as many constants. The forecast is gone, but splitting and helping came.
- The batch is about half busy, where the aim was 60%. The quickest machines wait for the slowest, since all hold equal shares.
- A pass that is slow because of its *group* is not helped unless the health checks condemn a machine. In the run with 8 groups, one pair's PageRanks took 35 s
  where others took 12, and 14 machines waited. A second attempt in an idle group, as MapReduce makes, would have ended it.
- Lanes that are taken back start again if their pass has no checkpoint, and in the last two seconds of a night that gains nothing.
- Moves were seen only in tests. In nights this short, a checkpoint takes longer to travel than its pass has left.
- With many machines groups must win again, since barriers and bytes grow with a group's size. We could not measure where.
