# How many machines a night needs

## The problem

`estimate` knew only [a node's memory](estimate.md). An operator asks how many machines of some size end the night by morning, with a rack to spare, and what to buy more of.
The only answer was a projection by hand in [the real size's journal](real-size.md#the-third-attempt).

## What could answer it

| | |
|---|---|
| A curve through the measured nights | Four nights on two sizes of cluster, with one batch. It could say nothing of other jobs, links or memory |
| The [modelled night](planning-a-real-night.md) of the scheduler's tests | It runs the real coordinator for each count, which takes seconds, and its costs are those of one generated graph |
| **The scheduler's own bound for groups, on a ring that does not exist** | It already knows which jobs share a pass, how memory narrows one, and when groups pay. A search takes 0.1 to 0.2 s of processor time. Kept |

The search runs in the command, so the API has nothing new. For a snapshot it asks the cluster for the memory at about ten counts.

## The model

- **Memory** is `estimate`'s figure for a power law. Its bound for the worst graph asks for 238 GiB a node at the real size, which ran in 24.
- **The batch** is the scheduler's bound, with the whole ring's message slots guessed and those of groups derived from them.
- **The load** computes for each row, and sends bytes that grow with each doubling of the ring. It sent 22 bytes an edge on 16 machines and 33 to 35 on 128, apart from properties.
- **A byte** costs the link and the cores. The disks write beside both.
- **The disk** has two copies of the snapshot, and beside them the larger of the load's scratch files and the results. That gives 18.6 GB at the tenth and 19.7 at the real size, where 16 and 19 were seen.
- **The range** is that of the hosts. At its low end no time is stolen, and a byte's two costs overlap. At its high end the slowest member has the pace of [the eighth's record](small-groups.md), from 0.82 alone to 0.34 among 128.
  The two costs then add up, and the slowest link or disk takes 1.3 times as long. A count of machines is proposed by the high end.
- **The limit** is the part of the machine whose doubling saves most. Splitting the time into terms would not have shown memory, which only narrows passes.

## The fit

Six figures were chosen by hand, with these runs in view: a row's 0.55 µs, a byte's 25 ns, 0.65 of the scheduler's walking, 0.7 of its bytes, the 1.3, and a load's least 2 s. **So this table is no prediction.** It is from before [the refit](#one-refit-after-those-times).
The link is what plain TCP gave on that day, or 300 MB/s where it was not measured. Each row is `phantom estimate --vertices V --edges E --nodes N --cores C --machine-memory M --link L --vertex-bytes B`, with the padding and 32 more for B.

| seconds | link, MB/s | the load: model | measured | the batch: model | measured | the night: model | measured |
|---|---|---|---|---|---|---|---|
| the tenth, 8b9936b1 and 4f8383b8 | 300 | 59 to 166 | 146, 128 | 139 to 398 | 206, 232 | 198 to 564 | 352, 360 |
| the tenth, 54162d8d | 130 | 101 to 221 | 198 | 242 to 530 | 316 | 343 to 752 | 514 |
| the tenth, 5bb70fa0 | 90 | 135 to 265 | 123 | 322 to 635 | 227 | 456 to 899 | **350** |
| the eighth | 49 | 48 to 110 | 99 | 216 to 427 | 192 | 264 to 537 | 291 |
| the real size, with two faults | 65 | 289 to 581 | 784 | 1,228 to 2,469 | 1,748 | 1,517 to 3,050 | 2,532 |
| 33ff473, rough at 3e8 edges, on one machine | | 22 to 26 | 15 | 26 to 32 | 30 | 48 to 58 | **45** |
| the same on 16 | 300 | 5 to 10 | 8.4 | 9 to 17 | 11.2 | 14 to 27 | 20 |
| the same in 640 MiB | 300 | 5 to 10 | 9.9 | 13 to 29 | 25.6 | 18 to 39 | 36 |
| 33ff473 at 1e9 edges in 5.5 GiB, on 16 | 300 | 12 to 30 | 28 | 24 to 58 | 45 | 36 to 88 | 72 |
| the same on 4 | 300 | 31 to 67 | 116 | 69 to 143 | 307 | 100 to 211 | **423** |
| a sixteenth of the tenth, on one machine | | | | | | 58 to 70 | **104** |

Four nights are outside their range. The third row's 90 MB/s is that night's own average, and one short trial gave 84, so its links may have had more. The night on four machines was of a much older build, with next to no spare memory.
One lone machine was a little quicker than the model, and we do not know why the other was so much slower.

### Wrong guesses

- **The scheduler's rates as they stand gave the tenth 239 to 353 s, which looked right.** But they charge the link for 1.45 times the bytes that are sent, and the cores for none. On a fast link the bytes then came free,
  and half of the batch's core-seconds were missing. That would have been the usual case, since operators' links are faster than any that we have had.
- With the same guess of message slots for every size of group, the model formed two groups at the tenth and at the real size, where the scheduler forms one. It now uses the scheduler's rule for halvings, and its margin.
- A night that waited only for its disks got a range of 36 to 37 minutes, since only the cores differed between the ends.
- From counts, `full-records` needed no more machines than `full`, because an estimate from counts knows no properties.
- 10,000 jobs that share no pass took 77 s of processor time to plan. A sample of 128 passes takes 4.5 s, and moved the answer from 559 machines to 585.

## A prediction

A night of 3.76e8 edges then ran on 4 to 32 machines of 2 cores, at 3bf79c57. The model's figures were committed, in db14d9f3, before its times were read. They are from
`phantom estimate --vertices 2e7 --edges 3.76e8 --vertex-bytes 160 --cores 2 --machine-memory 7.5GiB --link 100MB --disk-speed 330MB --nodes N`.

| machines | the load, s | measured | the batch, s | measured | the night, s | measured | groups | formed | disk, GB | measured |
|---|---|---|---|---|---|---|---|---|---|---|
| 4 | 47 to 99 | 72, 67 | 79 to 170 | **186, 183** | 126 to 269 | 258, 250 | 1 | 1 | 5.0 | 3.9 |
| 8 | 28 to 67 | 34 | 52 to 129 | 111 | 80 to 196 | 145 | 1 | 1 | 2.5 | 2.0 |
| 16 | 17 to 43 | 29, 30 | 36 to 79 | **87**, 76 | 53 to 122 | 116, 106 | 1 to 4 | 3 | 1.2 | 1.0, 1.1 |
| 32 | 10 to 27 | 22 | 27 to 60 | 58 | 37 to 87 | 80 | 1 to 4 | 4 | 0.6 | 0.54 |

**All six nights and loads were within their ranges, but three batches were 8 to 10% beyond theirs.** The model was too hopeful: the nights took 1.16 to 1.44 times the geometric middle of the range.
They came to 0.74 to 0.96 of its high end, on hosts that stole only 8 to 10%, where that end allows for 17%. The low end is not to be had on such machines, since the nodes' 1,240 core-seconds alone take four of them 155 s.
From 4 machines to 32 the night became 3.2 times as quick, where the ends had said 3.4 and 3.1.

### One refit, after those times

Among a few machines the high end allowed only for stolen time, which is then little. So on one machine the range was only a fifth wide, and both older nights that had outlasted it were on four or fewer.
But [machines differ twofold](earlier-scaling.md#how-it-was-measured) without any stealing. The high end now gives the slowest member at most half of its cores' time, which changes only groups of up to eight.

| the night's high end, s | 4 machines | 8 | 16 | 32 | the lone sixteenth | 1e9 edges on 4 |
|---|---|---|---|---|---|---|
| as predicted, or first fitted | 269 | 196 | 122 | 87 | 70 | 211 |
| now | 303 | 199 | 142 | 88 | 112 | 236 |
| the slowest that was measured | 258 | 145 | 116 | 80 | 104 | **423** |

The six batches are now within their ranges too, which is a fit and no prediction. On 16 machines the rise is because four groups no longer clear the scheduler's margin of 15%. Such steps make the curve uneven.

## At the least memory

A long deadline is met by the fewest machines that have the memory, so the night must really run there. These are single runs of `phantom bench --edges 6e7 --nodes 4 --threads 1 --in-cluster --pad-bytes 0` on a busy host.
All ended their 200 jobs, whose answers were not checked.

| the batch's core-seconds | in the proposed 359 MiB | 538 MiB | 4 GiB |
|---|---|---|---|
| the model's low end, times four cores | 172 | 123 | 102 |
| lifted | 101 | 83 | 82 |
| payments | 76 | 66 | 65 |
| Chung-Lu | 111 | 87 | 76 |

So the model makes scarce memory dearer than it is, at 1.7 times against 1.2 to 1.5. Its seconds also include waits, which core-seconds do not.
On two nodes it is further off: 118 core-seconds against 61 in ample memory. The scheduler expects one connection to fill a third of a link, and the model applies that to the cores' part of a byte too.

Three more nights, of `payments`, `rough` and `rmat` at 2e7 edges, ran on the five, five and three nodes that were proposed, each in exactly the least memory. One machine was killed 3 s into the batch. All 600 answers were right.

## What it does not know

It has been held against no machine of over 8 cores, no link of over 300 MB/s, no dedicated host and no more than 128 machines. Only the five algorithms of the standard night were fitted.
It leaves out reading the input from a store, exports, `--like`, the edge columns' part in a batch's time, and what a fault throws away.
