# When a slow node is worth shunning

**Problem.** [Neither attempt at the real size](real-size.md#the-first-attempt-was-given-up-in-its-load) finished its load. Among 128 shared machines some link was always
found slow, and shunning it began the load again.

The second attempt's log shows that the verdicts were true and useless. From second 158 to 222 one link's upper bound was mostly between 13 and 54 MB/s, where the median in comparisons was 275.
But two others were about as slow at the same time, and one of the three never had a verdict. Without two of them the load would have waited for the third.

## Options

| rule | |
|---|---|
| Shun at once | The first attempt: two restarts in 280 s |
| Wait half of the unsaved time, and at most 60 s | The second attempt. Any fixed wait fails once work lasts longer than the time between verdicts that outlast it |
| Never shun during a load | Not built. A machine at an eighth of the speed would make the load eight times as long, and passes have the same problem |
| Compare the forecast with and without the node | Not built. It needs to know for how long the node stays slow, which we had twice guessed wrongly |
| Have the passes save first | Not built. The checkpoint is gigabytes, through the very node that is slow |
| **Wait until the node has cost what shunning it would** | Built. It is the rule for renting skis, and needs no guess |

## The rule

Each second, a slow node is charged `1 − its speed / the speed of the slowest node that is well`. Speeds are medians of the last three upper bounds. A link or a disk is charged
only for the share of it that is in use. The node is shunned when the sum passes the *price*:

- the unsaved work on it, less what it has been charged. That is the age of a load or a build, or the mean of its passes' times since their checkpoints;
- the time to build its passes' layouts again, at the rate that the scheduler assumes at first, or the time that they took if that is more;
- the time that shunning has thrown away before, and that of layouts which were dropped because nodes had come back;
- less 20 s, so that short work leaves it out at once, as before.

The third term ends the class. It at least doubles whenever the same work is stopped again, until no node can cost as much before the work ends. A tenth of a second of it is forgotten each
second, and all of it when the cluster is idle. Slow nodes whose work is stopped anyway go together. In the second attempt they had restarted the load twice in two seconds.

A node at a share r of the others' pace, with unsaved work U and layouts of R, is thus shunned after (U + R − 20 s) / (1 − 2r), and at half their pace never.

**What it costs.** A machine that drops to an eighth for good after 450 s of a load is now borne for about 575 s, where it was 60. That is the worst case of the rule: up to 2.3 times what shunning at once
would have cost. It is still named within seconds, and is asked last for blobs.

## Measured

In the coordinator's model (`cargo test -p phantom-coordinator --lib tests::slow -- --show-output`): 128 nodes of 8 cores, of which one more drops to 2 every 30 s, for 15 to 120 s. Work goes at the pace of its slowest member,
and begins again with each attempt. Two seeds each. These are modelled seconds, and it is cores that wander, not links.

| seconds of work at 2 cores | beside 32 nodes of 3 cores | beside none |
|---|---|---|
| a load of 400 | 369, 382 | 359, 477 |
| a pass of 200 | 186, 183 | 239, 239 |
| a pass of 100 | 71, 86 | 25, 25 |

With the patience of 60 s, the first of these had not ended after 520 s. Never shunning would take at most 400, 200 and 100, so this weather costs up to a fifth more than that.

## Measuring less

The second attempt had 332 rounds on links. 261 were screenings, which end early. But the 71 comparisons filled 1,630 links, 23 each, because one node that failed a screening took up to 15 mere suspects
with it, and those needed 17 controls. A comparison now takes only the nodes that failed. With one doubtful link among 128 busy ones that is 5 links every 2 s, or 0.8% of their time.
With many doubtful ones the bound is still one round of 33 at a time.

A slow node was not measured at all until it could be taken back, which is up to 21 minutes. It now is, since its charge depends on it. And to be taken back, its *lower* bound had to reach one and a half times the threshold.
On busy links that bound was about half of the upper one. Now the lower must reach the threshold, and the upper one and a half times it.

None of these was timed by itself on real machines.

## At the real size

The third attempt's load ended in 499 s without a restart, through seven verdicts. The machine that was held to one core was named at second 795 and shunned 76 s later,
when it had cost 66 s. The log also shows what the rule does not cover.

| second | seen | cause |
|---|---|---|
| 499 | A node was shunned when it had cost 1.8 s | The load had just ended, and only 0.3 s of work was at stake. That is the rule at a cheap moment |
| 871 | A second slow node went with the first, and was well 3 s later | Going along is free only if returning is, and it is not: see the next row |
| 905, 1036, 1139 | A layout on 126 nodes was dropped as soon as it was built, for one on 127. That took 44, 49 and 46 s | The scheduler replaced an unused layout whenever the ring had grown, by however little |
| 966, 1094 | A node answered no peer for 8 s, which stopped all passes. It left the ring 8 s later, and was reached again after 10 and 13 s more. Each time no pass ran for 84 to 111 s | That is a cut, which the rule does not weigh. In the first case over twenty peers' probes failed, so it was real. About half of each pause is the second layout |
| 1352 | Two slow nodes were shunned at no price, just after another machine was stopped | Work that is stalled for a silent node, and may yet go on, was not counted as at stake |

Bearing a cut for as long as its layouts take to build would need exchanges that outlast a silence. That was not built. A longer `--failure-timeout` should do the same, and was not tried.

The price now also counts [what passes are storing on a node](bugs/wandering-slowness-restarts-storing.md).
