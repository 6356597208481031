# The longest chain first

This adds to [planning a real night](planning-a-real-night.md), and supersedes its order of passes where memory is scarce.

## The problem

[At the real size](real-size.md#the-fourth-attempt) no PageRank ran for 640 s after a loss, and the heaviest then ended the night alone. At the tenth, PageRank was over half of the bytes and had under a quarter of the memory
for the first 120 s. Its later passes ran at width 4, which costs 45% more processor time than 16, where 8 costs 13% more. Betweenness ended in slivers.

**We had guessed that interrupted passes resumed in a bad order. The cause was the deadlines.** Any job is overdue after five minutes, and overdue work went before all else, interrupted passes included. So from second 300 on, the order
of a night was that of its forty users' oldest jobs. The modelled night shows the same once three machines fail at second 400: the heaviest PageRanks resume last, at second 879, and run alone for 400 s.

## What each change gains

**Every time is modelled,** and is the mean of four nights (`cargo test -p phantom-coordinator seconds_by_night -- --ignored --nocapture`). The model's tenth has the links that the real one had, 125 MB/s, and a barrier that lags by 0.1 s.
*Slow* is the real size with 65 MB/s and 0.4 s. *Robbed* machines replay the stolen time. The same night moves by a twentieth with any change of order, so smaller differences say little.

| change | night | without, s | with |
|---|---|---|---|
| A stalled chain goes before its own batch's overdue jobs, its first in line and its other interrupted passes | slow, rebuilt at second 400 | 1,430 | 1,355 |
| | slow | 1,002 | 997 |
| Where a pass is bulky, memory goes to the chains by D'Hondt's method | the tenth | 301 | 287 |
| | the tenth, robbed | 261 | 261 |
| PageRanks that one lane answers stay in one pass, and count as one lane when it is cut | the eighth, robbed | 213 | 197 |
| | the tenth | 277 | 282 |

A pass is also halved only once, and half a pass of betweenness now means half a round's sources and not half its width. That was not timed by itself. A pass can say that it needs less from now on, and its reservation falls at once.
The model's passes never say so, so that is not in the table.

Forty batches that trickle in start thin passes for their users' turns, and those took as many jobs as a full one: 18 PageRanks at width 4 ran for 200 s. Such a pass now has one turn.
One modelled tenth of that kind went from 292 s to 281, where one batch takes 259. Betweenness's footprint fell by 3% between the two.

**The price** is that short jobs end later. In one modelled tenth the searches ended after 264 s and not 49, since a second PageRank had their memory. And an overdue job may wait for four more passes of its own batch.

## What lost

| option | night | without, s | with |
|---|---|---|---|
| No deadlines within a batch at all | slow, rebuilt | 1,355 | 1,359. It would give up a promise for nothing |
| The longest chain at full width, if it fits in half of the memory | the tenth | 301 | 320. One pass computes and sends in turn, and two of half the width keep the link full |
| and all of PageRank in one pass, or betweenness too | the tenth | 301 | 320, 319 |
| Cutting PageRank by its heaviest turns and not by the average | the tenth at 250 MB/s; slow | 227; 997 | 234; 990 |
| Halving a group's last heavy turn for groups that will soon be free | the eighth, robbed, eight nights | 196 | 196. The last pass is heavy because of filters that nobody has evaluated, so no prediction cuts it |
| Full widths in groups | the same | 196 | 193, and the worst night rose from 253 to 271 |

## What stands in the way

- **No order gains more than an eighth.** With ten times the memory, so that everything starts at once, the slow night takes 886 s for 997, and the tenth at 250 MB/s 200 for 227. On real machines the tenth sent 358 GB,
  which its links needed 180 s for, and took 21,000 core-seconds, which its cores needed 165 s for. Only less work and fewer bytes reach 140 s.
- **The eighth sent 761 GB over links of 49 MB/s,** which alone takes 121 s. Its aim of 110 s was out of reach on those machines, whatever the groups.
- **Forming is bound by the links, and so is the end of the load,** so one cannot hide behind the other. A member of five groups fetches about 1 GB, which is 20 s there. The load's own layout is 3 to 6 s of computing by the fitted costs, beside
  about 6 s of storing, and it serves expresses while the groups form. So it is still built. These are counts and not runs.
- **Dealing machines to groups in turn** would give each member a fifth of its shards on its own disk, and save about 5% of the eighth's bytes. But every group would then span every rack, and lose a member with any. It was not built.
- **The night under stolen time cannot reach three times a healthy one in one group** by any schedule. In the 108 s that it replays, the slowest of its 30 machines has 0.31 of its time, which alone is 3.2 times. Without the three worst machines it has 0.42.
  A step that needs every machine to run once takes 48 ms on average, and one that needs it twice 95 ms. These are counted from `benchmarks/faulty_night/stolen.txt`. Only fewer barriers or smaller groups help. The night was not run again, since it needs 30 idle cores.

## A slow node at a loss

A slow node was shunned at no price whenever its work was stopped anyway. At the real size that made two empty seats for one spare, and 125 nodes built a new layout. It now stays if its seat would be the first to find no spare.
It could also have been shunned in the middle of the mending, whose price was only its age. A mending now has the price of its layout.

## The expected finish

The forecast added up the work that was left, as if four passes always ran at once and at full width. It learnt only from passes that had ended, and the first of a real night ends after minutes.
Now the passes that report their progress correct the rates as they go, and the rest of the night is played through, with as many passes at once and as wide as there are now.

| time expected to be left, over the time that was: after a quarter of the night, and after half | before | corrected, with the longest pass's waits | and played through |
|---|---|---|---|
| slow, on 32 machines | 0.64, 0.58 | 0.76, 0.69 | 0.78, 0.81 |
| the tenth with a PageRank of 600 iterations | 0.48, 0.61 | 0.63, 0.77 | **0.62**, 0.77 |
| with betweenness from 1,000 sources | 0.58, 0.58 | 0.75, 0.61 | 0.87, 0.95 |
| with `cycles` that take far longer than assumed | 0.88, 0.94 | 0.94, 0.97 | 0.97, 1.01 |

A prediction then weighed as much as a twentieth of a pass. That made the robbed nights' early forecasts up to 1.4, so it is now a tenth.
**The aim of a third is still missed** early in a night whose long job has never run alone, in the first seconds on links that nobody has measured, and for a first run of an algorithm that reports no progress. A new leader still forgets earlier runs.
The same correction is kept from the scheduler's decisions, since a pass that corrected its own forecast would never be found to overrun it.
