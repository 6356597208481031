# What holds a batch on real machines

This supersedes the model of [dealing](dealing.md), and its verdict that groups no longer pay.

## The problem

At 481b9b3 a night of 3e8 edges kept 16 machines under half busy. On Chung-Lu it was hardly quicker than 37d3a4b, and sent four times the bytes.
We believed that the links were full at 200 MB/s, and that barriers queued behind other passes' bulk.

All figures are from `benchmarks/machines.py` on virtual machines of 8 cores with a round trip of 2 ms: 16 of them at 3e8 edges, or 8 at 1.5e8, which behave much alike.
**Each is one run, and no answer of these runs was verified.** Every table is from one set of machines, and sets differ by a fifth.
A *window* is the time from the stored topology to the last job's end, so it includes the 2 to 4 s by which the batch overlaps the load.

## Nothing is full

- Plain TCP, all to all among 8 machines, carried 310 to 530 MB/s a machine, and 240 to 420 with every core spinning. A batch sends 130 to 210.
- No machine's cores were over 67% busy for a whole batch, its tunnels included.
- **The time follows the worst machine.** The hosts take up to a third of some machine's time, and which one changes within seconds. The same batch on one
  snapshot took 7.1 s when the worst lost 11 to 15%, and 8.0 to 9.1 s when it lost 23 to 26%.
- One group needs about two and a half times the processor time of one machine: 590 core-seconds against 230 on payments, and 890 against 355 on Chung-Lu, though the first of each includes the end of the load.
  The profile is flat. The largest function has 12%, and waking threads 6 to 8%.
- Passes hardly hide each other. On Chung-Lu, PageRank alone took 7.5 s, the k-cores 3.4 and betweenness 3.3, and the whole batch 12.7.

## Four designs for one group that gained nothing

They are in 32e1741, behind switches that a job's name sets, so that one loaded snapshot could run a batch under each. 284e296 removes them. The times are the batch's, on 8 machines.

| | payments, s | Chung-Lu, s |
|---|---|---|
| as it was | 8.0, 7.1, 8.4 | 15.5, 12.7 |
| **Wide windows:** 512 MiB of buffers, so that a pass seldom waits to send | 7.2 | 14.2, with spinning |
| **Small messages first:** the same, with fair queueing among passes on each link and 256 KiB in its socket | 7.6 | 17.4 |
| the same with 512 KiB, with CUBIC, and with `TCP_NOTSENT_LOWAT` in place of the limit | 7.1, 7.1, 7.2 | |
| **Spinning** for 1 or 5 ms before a thread sleeps | 7.5, 7.7 | 12.9 |

Wide windows only turned waiting to send into waiting at the barrier. Fair queueing did not shorten the k-cores' waits (4.4 s, against 3.7 to 5.0),
so those are for the slowest machine and not for the link. Spinning made the cores 60 to 69% "busy" and the batch no shorter.

The fourth was **priority on the cores:** helpers served the k-cores first, then PageRank, then the rest. On other machines payments took 7.9, 9.6 and 9.4 s
with it, and 7.3, 7.8 and 9.0 without. Using only four helpers gave 7.8, 7.4 and 8.3.

Shares that follow each machine's speed were not built. The machines' processor times for one batch were mostly within a fifth of each other,
the slowness that matters wanders, and a new layout takes over a second.

## Fewer passes at once

In that last series, at most four passes took 6.8, 6.8 and 7.8 s, and at most three 7.8, 9.4 and 8.0. On rough, four took 10.6 and 9.4 s, and six 11.1 and 9.2.
Six are always reached, since several machines are never 80% busy. So we let a fifth and a sixth start only below 40% (f5fb5f6). On 16 machines that was a draw, and we removed it:

| | windows, s | peak, GiB | with the rule: windows | peak |
|---|---|---|---|---|
| payments | 11.9, 10.8 | 24.7, 22.9 | 12.4, 9.9 | 23.1, 22.8 |
| rough | 14.5 | 28.2 | 14.9 | 26.2 |

## Single machines, where the cut is large

A group of one machine has no barrier and no slowest member, and the whole night then sends 11 GB. But it must be formed, and its longest turn cannot be shortened:
a PageRank of the whole graph takes 0.22 s a step there, whether it has four lanes or eight.

| Chung-Lu, 16 machines | window, s | peak, GiB |
|---|---|---|
| one group, with priority on the cores | 20.4 | 31 |
| 16 groups, each starting when it is formed, one pass at a time | 15.7 | 50 |
| the same, and meanwhile the ring runs the searches, components and k-cores | 15.2 | 54 |
| the same, and the ring runs betweenness too | 18.2 | 43 |

**Working on the ring while groups form** (also 32e1741) gained nothing. The ring's supersteps wait for whichever machine is busiest with its own
pass, so the k-cores took 15 s there and ended the night, where one machine takes 5. So only expresses use the ring meanwhile.

The second row left three machines idle while one ran 16 PageRanks. A turn was cut by a group's share of *all* the work, which the running passes inflate. It is now cut by
the idle groups' share of what is queued. And earlier, with `--groups 16`, two machines had been given four passes each on wrong estimates, and ended 10 s after others. A machine now takes its last passes one at a time.

| at b021a66, or just before | one group: load + batch, s | GiB | 16 groups | GiB |
|---|---|---|---|---|
| Chung-Lu | 7.0 + 18.1 | 31 | **8.1 + 9.7, 6.8 + 9.6** | 54 |
| payments, on other machines | **10.3 + 9.4** | 24 | 8.3 + 9.8, 10.3 + 9.6 | 56 |
| rough, on those | **12.4 + 14.9** | 28 | 11.5 + 14.5, 12.0 + 12.4 | 90 |

The default is in bold. Single machines win on Chung-Lu. On the placed graphs they are a draw, or nearly, for two to three times the memory.

### Why the scheduler had not seen it

- **It was blind.** A batch that starts during its load was divided before any layout stood, so Chung-Lu and payments both got the same guess of 48 million message slots.
  They have 61 and 26 million. It now takes the load's layout first, which costs 0.1 s, and remembers its census when a failure has dropped it.
- It took a pass's time as the larger of walking and sending. It is nearer their sum, as above, and a slot costs the cores about as much as six edges.
- It took the longest turn at full width, though idle groups cut it.

The bounds for Chung-Lu are now 13.6 s on 16 groups and 17.9 on one, where the windows were 11.9 and 20.8. For payments they are 13.1 and 8.7, against about 12 for both.
So the model is still too hopeful of one group, and of groups of two to eight, which it has not chosen on these graphs. The constant 6 is fitted to these nights.

### Forming

Forming a group of one is about 25 core-seconds of sorting and 0.7 GB of fetching, beside the end of the load. The median machine took 5.9 and 6.8 s in earlier builds, and takes 4.3 to 6.6.
The machines differ by as much, so that is no proof of a gain. Two things were removed. Each fetched shard was copied together again on the one thread that also reads its
sockets. And threads first touched the lists' huge pages together, so that each cleared a page of its own. On a busy host, four groups at 1e8 edges went from 29.9 core-seconds to 28.3.

**Wrong guess:** clearing pages was half of the last 1.3 s, and we expected that part to go. On real machines it still takes as long.

## Scarce memory, a slow link and short searches

One run each on the last 16 machines, with the rule of four passes and all the other changes of the day.

| | load + batch, s | peak, GiB | slowest 2-hop search, s |
|---|---|---|---|
| payments, `memory=640MiB` | 7.9 + 11.3 | 7.8 | |
| Chung-Lu, `memory=640MiB` | 5.6 + 18.3 | 8.2 | |
| `rough:3e8:memory=2GiB:groups=4:searches=1` | 7.0 + 15.0 | 22.7 | 0.42 of 49 |
| the same, with one link at 200 Mbit/s | 10.0 + 17.4 | 20.8 | 0.22 of 55 |

The slow link costs 1.245 times, which is too close to the aim of 1.25 to call. Nothing was changed for it: finding it takes 2.2 s, and the rest is the work of 16 machines on 15.
A search used to wait for groups that had begun to form during the load, because the load's layout was dropped when the load ended. It now stays.

## Two defects

- A pass that resumes counts the supersteps that it replays. So lanes that were taken back with a checkpoint added their parent's supersteps to the batch's report a second time (6cbb265).
- After a failure at 1.9e9 edges, three machines formed three groups, none of which could resume a checkpoint of 16 lanes, and a minute was lost. A division must now have a group that can.

## What is left

- **[Gathering the highest cores](gathering-cores.md) seems to lengthen these nights.** With it the k-cores ended 1.9 to 3.0 s after every other pass on payments, in four nights, and 1.4 and 1.5 s
  after on rough. Without it, on other machines, they ended 0.8 s after on payments, twice, and 2 s or more before on rough. Their supersteps hardly fell. A likely cause is that waits behind other passes
  count as the cost of barriers, and so pay for gathering as much as memory allows. Alternating runs confirmed it, and gathering is removed.
- With the load at 6 to 12 s, and a window that cannot fall much below 11, eight times one machine is out of reach at this size. Nights of minutes were not measured.
- A node whose disk is found slow leaves the ring, and all passes of its group start again, although they need only store elsewhere. That cost one of our nights 7 s.
- A second attempt at a slow group's pass, groups of unequal size and a quicker barrier beyond 16 machines were not built.
- **The scheduler is again no smaller.** These changes add 44 lines and a constant.
