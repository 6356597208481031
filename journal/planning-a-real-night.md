# Planning a real night

## The problem

[The tenth's](the-tenth.md) batch took 301 s with the cores 38% busy. Both PageRanks ran together and waited for the links. Betweenness came afterwards, as ten passes of which many
left a third of their lanes empty. Nobody knew what the scheduler would do at the real size, where one run costs most of what we can spend.

## A modelled night

The scheduler's tests now run the real coordinator against nodes that only pretend, but take as long as real ones (`cluster/tests/{costs,modelled,real_nights}.rs`).
A pass computes, sends and waits in turn, and shares the cores and the link with the others. The costs are fitted to the tenth's log, the message slots to counts on 4 to 128 nodes,
and the footprints are the real ones. With the scheduler of 4293b544 the model starts the same first three passes, cuts betweenness into slivers too, and ends after 300 s.
That agreement is a fit and not a prediction. **Every time below is modelled,** unless it says otherwise. Three figures are the nights of seeds 0, 1 and 2.

| seconds | before | after |
|---|---|---|
| the tenth | 300, 255, 240 | 271, 244, 217 |
| the tenth in 16 GiB | 372, 320, 300 | 338, 298, 268 |
| the real size | 639, 546, 497 | 571, 509, 452 |
| the real size, with a machine slowed at second 60 and one lost at 120 | 847, 780, 725 | 757, 680, 629 |

With ample memory, seed 0 takes 248 s and 463 s. So no order of passes gains more than about a quarter.

## The scarcest resource is memory

**We had guessed that the order was the fault, and it was not.** A pass uses the cores, the link or neither, so only more passes at once fill them, and memory had room for three at
the tenth and two at the real size. The tenth's passes held 5,970 GB·s of a node's 21.5 GB, which is 277 of its 301 s.

| the tenth; 16 nodes as full as the real size's, with its message slots | the tenth | real |
|---|---|---|
| one pass of each algorithm before a second of any | 285, 252, 244 | |
| and no cut that leaves over an eighth of the lanes empty | 291, 257, 246 | 614, 519, 479 |
| and half the width for a pass that needs over half of the memory | the same | 536, 478, 429 |
| **or over a third** | 271, 244, 217 | 538, 479, 429 |

Half the width is cheap. On a real cluster of 8 nodes at 4e7 edges, 32 PageRanks sent the same bytes at any width, and took 17.6 and 17.0 core-seconds in 16 lanes, 19.6 twice in 8, and 25.8 and 24.3 in 4.
On one host nothing waits for a link, so there a pass keeps its width.

### What lost

- **One or two whole passes for each algorithm.** They took 303, 273 and 248 s where cut ones took 293, 257 and 238, in an earlier fit. A pass's turns come one after another, so the longest pass is the night.
  The real run of 8f6c7d99 agrees: its one pass of betweenness took 362 s. So betweenness still has about seven passes. The first takes half of the sources, and their turns are full.
- **Dealing passes to algorithms in proportion to their work,** by D'Hondt's method, or simply the longest first. Over nine nights the first took 1.3% less than the simpler rule, and the second 0.1% more.
- **Taking turns of PageRank back from the last pass.** It changed none of twelve nights.

## Groups

| seed 0 | one group | two | four |
|---|---|---|---|
| the real size, before | 576 | 811 | do not fit |
| the real size in 96 GiB | 458 | | 918 |
| the tenth in 64 GiB | 252 | 347 | 438 |

The first row is of an earlier fit. Halving a group saves a sixth to a third of the message slots. But forming takes a minute at 160 MB/s, each pass needs twice the memory on a node, outputs travel twice, and a turn that took
a third of the night takes most of it. The estimate that five to ten groups gain 1.4 times was for machines of 32 cores, where only the links count. Part of the loss is poor dealing of such long turns, which was not mended.

The scheduler had chosen one group, but narrowly: at the tenth it expected 249 s of four groups and 272 of one. It now counts widths as the powers of two that they are, whole passes in memory, the wait for the
slowest member, and no fetching for a layout over all nodes. It expects 300 and 278 there, and at the real size 612 s of two groups and 554 of one. That order holds after both faults.

## Forty users

Batches that wait for the load took 280, 247 and 219 s, where one batch took 278, 240 and 227. These are with betweenness's [smaller footprint](paths-on-machines.md).
Batches that came 20 ms apart to an idle cluster took 316, 268 and 276 s, in up to 40 passes.

The first batch starts thin passes. At this size each lasts over a minute and is cheap to suspend, so it is *long* for every other user, whose pass may then be thin too. No small night shows that.

| | seconds |
|---|---|
| **A pass of the same night makes another thin only if that is overdue** | 289, 265, 259 |
| and passes are held back while batches keep arriving (ccfc49f7) | the same: the first batch has taken the slots by then |
| A pass of the same night is never long while it keeps to its forecast | 286, 265, 235 |

The last is a little quicker. But a user who came within 30 s of a hostile one would wait five minutes instead of one, so it was not kept. **Such trickling nights take up to 1.14 times one batch, and miss the aim of 1.1.**

## The forecast

On the real machines the first forecast was 285 s. It was half the truth only later, when betweenness was all that was left. A source of that costs about as much as three sweeps of PageRank, and was counted as 1.3.

There was a second cause. What the first short pass said of its own slowdown was applied to the assumed rates of all other algorithms, so the forecast fell as soon as one ended. Each algorithm now has its own.

## On real machines

8b9936b1 has the rules of the first two sections, fewer bytes for PageRank and a smaller betweenness, so its one run does not tell them apart. The tenth's batch took **206 s** where it had taken 301, and all answers were right.
Five passes ran at once, and betweenness had five in all. The end was at second 352, and the forecasts that we sampled lay between 329 and 382.

**The next run, at 7.5e9 edges and 24 GiB, formed two groups, which the model had never done.** It stood idle for 37 s, and had 119 jobs done after 300 s. It had expected 1,106 s of two groups and 1,293 of one,
and two seconds later 306 of one. Two facts were missing at the moment of choice, and the model had supplied both.

- The load had ended 7 ms after its preview began, so no layout had been counted, and only a preview was waited for. The ring is now never divided before a layout has been counted.
- The links had been measured while the load filled them, at 45 MB/s. The check-up found 320. The scheduler now takes their speed only from a check-up.

Neither mend has run on real machines.

## Slow for a moment

The first load on 128 machines needed about 300 s. Twice in a row a link was found slow after 140 s, once for only 15 s, and each verdict made the load start again.
A node is now shunned only when it has been slow for half of the unsaved work beyond 20 s, and at most a minute. These figures are a guess from that one log.
A machine that stays slow now costs up to a minute more, and still makes a load start again.

## What the real size's batch showed

The first batch on 128 machines ended 39 jobs in 850 s. Its log had two faults of the scheduler that no modelled night had been checked for.

**Three layouts were thrown away unused.** Each was of 126 nodes and took 34 to 62 s. A node came back meanwhile, and an idle layout that lacked any node was dropped at once. The next took 44 to 49 s, to win one part in 127.
A layout that lacks at most an eighth of the ring, and would take over 5 s to replace, is now used. It is replaced only if the waiting work wins that time back, or if a job does not fit without the missing nodes. Both numbers are guesses.

That alone did not pass its test. Forming was assumed to take about 8 s, since builds over the whole ring were never timed: the first may come from the load, in no time. Those that take longer than expected now count.

**The ring was divided in mid-night,** as soon as one machine was held to one core. A group was taken to be as slow as its slowest member, so one group went from 357 s to 1,559, and two from 412 to 970.
Leaving that machine out is far cheaper than either, and 77 s later it was shunned. Divisions are now weighed as if no node had fewer threads than the median.
Waiting for the verdict would not have done, since that came 1.3 s after the division. No pass ended and no group was built in those 77 s, so in this run the division itself cost little or nothing.

Neither mend has run on real machines.
