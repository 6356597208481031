# Where the time goes

**The problem.** Real machines were 19 to 50% busy, and every account of why was a reading of logs by eye. Nothing said when each machine had finished a phase, or why the last was last.

## The method

At `--log-level trace` a node logs, for each superstep, when it arrived and left, and how long it waited for room to send and at the barrier. Each machine samples its processors' counters once a second.
`benchmarks/machines.py phases` joins those.

A phase has many barriers, and after each all machines have "finished" together. So the moments at which half, 90% and all of the nodes arrived are taken at every barrier, from the last arrival at the one before, and added up.
The *tail* is the last less the 90%. It is shared among what the last node had more of than the median one: time that its host stole, other work, and waits for its links.

- *Working* is all time in which the node did not wait in the superstep loop. That includes waiting for a core that another pass has, and any reading between barriers. The table of cores says how much of it was computing.
- Stolen time is sampled once a second, so in supersteps shorter than that some of it passes for more work.
- The clocks are aligned by the thin supersteps, which all nodes leave at once.

## The tenth, before

**Where does a night's time go at a node's real share of edges, and is it the tail, the links or the processors?** One host has neither links nor uneven machines, and cannot hold the graph.
The real size costs 800 core-hours and we have 105, so the tenth on 16 machines of 8 cores stands in for it.

The build was 54162d8d with the trace. **The answers of this run were not checked:** we had set its deadline too early, and it came 36 s into the check. The machines cost 25 core-hours.
They were worse than [the last ones](real-size.md#first-the-tenth). Plain TCP gave a barriered all-to-all 122 to 138 MB/s a machine, disks wrote about 330 MB/s, and 9% of all time was stolen, but 55% of one machine's during the load.

**The night took 514 s: 198 for the load and 316 for the batch.**

| the least that these machines could need | how it is counted | s |
|---|---|---|
| processors | A lone node takes 2.0 µs an edge for a night, which is 1.6 times what plain programs take for the batch. So 7,100 core-seconds, on the 116 cores that were not stolen | 61 |
| disks | 262 GB written, at 330 MB/s | 50 |
| links, with no work message at all | The snapshot's second copy is 75 GB, the edges' way to their blocks 36, and the outputs' second copy 37. At 130 MB/s | 71 |
| **links, with the 300 GB of work messages that this placement and these codes give** | | **215** |

| phase | half, s | 90%, s | last, s | working | no room to send | data on its way | waiting for others | tail: slower machine | tail: more work | tail: slower link |
|---|---|---|---|---|---|---|---|---|---|---|
| load: reading | 31.4 | 32.9 | 41.1 | 95% | 0% | 1% | 4% | 58% | 42% | 0% |
| load: registering | 7.1 | 12.8 | 26.6 | 56% | 11% | 0% | 33% | 80% | 20% | 0% |
| load: ranking | 0.2 | 0.4 | 0.6 | 48% | 0% | 1% | 52% | 50% | 50% | 1% |
| load: placement | 30.0 | 46.1 | 59.4 | 54% | 13% | 3% | 30% | 69% | 22% | 9% |
| load: edges to their blocks | 17.1 | 21.7 | 35.7 | 57% | 22% | 0% | 20% | 88% | 12% | 1% |
| load: packing | 7.6 | 10.1 | 10.7 | 65% | 15% | 0% | 21% | 92% | 6% | 2% |
| load: storing | 11.5 | 18.2 | 18.7 | 72% | 0% | 0% | 28% | 0% | 100% | 0% |
| batch: passes' inputs | 119.3 | 168.3 | 266.9 | 76% | 0% | 0% | 24% | 68% | 32% | 0% |
| batch: pagerank | 310.7 | 411.1 | 497.7 | 56% | 25% | 1% | 19% | 22% | 77% | 0% |
| batch: betweenness | 161.3 | 268.1 | 369.1 | 57% | 9% | 3% | 32% | 26% | 70% | 5% |
| batch: kcore | 66.8 | 119.3 | 158.7 | 49% | 12% | 7% | 32% | 26% | 63% | 11% |
| batch: bfs | 27.3 | 42.1 | 57.7 | 63% | 6% | 3% | 28% | 31% | 65% | 4% |
| batch: cc | 28.0 | 48.5 | 91.9 | 53% | 7% | 8% | 32% | 30% | 63% | 7% |

| all cores in | s | core-s | GB sent | GB written | computing | the kernel, for the node | interrupts and other programs | the check | idle, on disk | stolen | idle |
|---|---|---|---|---|---|---|---|---|---|---|---|
| load: reading | 41 | 3,071 | 50 | 96 | 40% | 17% | 5% | 0% | 0% | 6% | 31% |
| load: registering | 27 | 591 | 10 | 3 | 12% | 4% | 3% | 0% | 0% | 6% | 74% |
| load: ranking | 1 | 91 | 1 | 0 | 37% | 5% | 4% | 0% | 0% | 6% | 47% |
| load: placement | 59 | 1,990 | 44 | 1 | 22% | 4% | 4% | 0% | 0% | 10% | 60% |
| load: edges to their blocks | 36 | 879 | 36 | 0 | 15% | 4% | 6% | 0% | 0% | 15% | 61% |
| load: packing | 11 | 461 | 11 | 10 | 21% | 9% | 5% | 0% | 0% | 14% | 50% |
| load: storing | 19 | 1,255 | 27 | 84 | 34% | 15% | 6% | 0% | 0% | 8% | 36% |
| the load | 198 | 8,096 | 175 | 187 | 24% | 8% | 5% | 0% | 0% | 9% | 54% |
| the batch | 316 | 21,068 | 358 | 75 | 46% | 6% | 7% | 0% | 0% | 10% | 31% |

After the load, half of the jobs were done in 104 s, 90% in 269 s and 99% in 315 s.
Up to five passes ran at once, so the batch's rows add up to more than its length.

**Why the last were last.** Two machines of sixteen made nearly all of the tail. Machine 0 lost a third to a half of its time to its host. Machine 12 lost little, but used 35% more processor time than the median one in the batch.
**We took that for more work, as the table does, and were wrong.** On one host the fullest of 16 nodes uses 1.04 to 1.08 times the mean, except for components (1.26), at 3e8 edges of the same model. Machine 12 was as much slower in every phase of the load, so its cores were slow in a way that counts as no stolen time.
The placement had noticed both, and given them 0.84 of a share. They would have had 0.7, but all others together may take only 3% more.
Both were still close to saturated, so the batch needs less work. The load was 54% idle, and half of its nodes needed only 105 s of its 193. So it needs to move work away from a slow machine.

## The tenth, after

**What do the changes that followed from that table gain on separate, uneven machines, and what waits now?** They were measured one by one on a crowded host, by processor time, in a model or under emulated stealing.
Machines differ too much from day to day to compare with the run above, so 32410fc1 runs after the new build on the same sixteen.

The new build was 5bb70fa0, and **all 200 of its answers were right.** Those of 32410fc1 were not checked. Each ran once, and the machines cost 41 core-hours.
Some lacked AVX-512. Plain TCP gave 84 MB/s in one short trial, and the night itself averaged 90. Only 4% of all time was stolen, but 54% of machine 5's during the load.

| | 32410fc1 | now | aim |
|---|---|---|---|
| the load, s | 234, of which 135 were an attempt that one timed-out call ended | **123** | 85 |
| the batch, s | 265 | **227** | 140 |
| the nodes' core-seconds | 34,300 | 26,900 | |
| jobs an hour, load included | 1,440 | 2,060 | |

So the night took 0.70 of the old build's time, and the batch 0.86. The old load's restart was chance, and a load without it would have been much nearer.

**The limit,** counted as above, is 58 s for the processors. For the links it is 103 s with no work message, and 300 s with the 283 GB of those, at 90 MB/s. That rate is only what we saw: the links may have more.
At the first run's 130 MB/s it would be 71 and 207 s. **So the night's 350 s are within twice the limit for the bytes that it sends, and three to five times the limit for any engine.**

| phase | half, s | 90%, s | last, s | working | no room to send | data on its way | waiting for others | tail: slower machine | tail: more work | tail: slower link |
|---|---|---|---|---|---|---|---|---|---|---|
| load: reading | 34.7 | 36.0 | 38.2 | 95% | 0% | 2% | 4% | 90% | 6% | 5% |
| load: registering | 5.9 | 10.3 | 24.7 | 58% | 4% | 4% | 34% | 79% | 4% | 17% |
| load: ranking | 0.2 | 0.4 | 0.8 | 58% | 0% | 3% | 39% | 64% | 32% | 5% |
| load: placement | 20.9 | 25.7 | 28.3 | 79% | 5% | 2% | 15% | 19% | 69% | 12% |
| load: edges to their blocks | 10.1 | 11.5 | 11.9 | 82% | 8% | 0% | 10% | 8% | 80% | 11% |
| load: packing | 4.1 | 5.4 | 5.7 | 76% | 6% | 0% | 17% | 1% | 81% | 19% |
| load: storing | 11.0 | 12.2 | 12.2 | 90% | 0% | 0% | 10% | 0% | 100% | 0% |
| batch: passes' inputs | 62.9 | 76.2 | 83.4 | 84% | 0% | 0% | 16% | 19% | 81% | 0% |
| batch: pagerank | 237.7 | 312.4 | 362.3 | 65% | 16% | 0% | 18% | 14% | 83% | 3% |
| batch: betweenness | 147.6 | 219.8 | 264.7 | 65% | 7% | 2% | 26% | 10% | 83% | 7% |
| batch: kcore | 60.6 | 91.0 | 112.8 | 62% | 11% | 3% | 23% | 22% | 68% | 10% |
| batch: bfs | 31.5 | 44.6 | 51.9 | 68% | 7% | 2% | 23% | 29% | 63% | 8% |
| batch: cc | 25.8 | 41.0 | 65.8 | 63% | 4% | 4% | 29% | 29% | 62% | 8% |

| all cores in | s | core-s | GB sent | GB written | computing | the kernel, for the node | interrupts and other programs | the check | idle, on disk | stolen | idle |
|---|---|---|---|---|---|---|---|---|---|---|---|
| load: reading | 38 | 3,489 | 47 | 90 | 45% | 25% | 6% | 0% | 0% | 7% | 17% |
| load: registering | 25 | 609 | 13 | 5 | 14% | 5% | 3% | 0% | 0% | 5% | 73% |
| load: ranking | 1 | 82 | 1 | 0 | 27% | 5% | 2% | 0% | 0% | 3% | 62% |
| load: placement | 28 | 1,861 | 45 | 10 | 42% | 9% | 7% | 0% | 0% | 3% | 40% |
| load: edges to their blocks | 12 | 857 | 36 | 2 | 41% | 11% | 13% | 0% | 0% | 3% | 33% |
| load: packing | 6 | 431 | 12 | 8 | 34% | 14% | 8% | 0% | 0% | 2% | 41% |
| load: storing | 12 | 1,052 | 23 | 46 | 46% | 16% | 8% | 0% | 1% | 1% | 27% |
| the load | 123 | 8,116 | 171 | 154 | 37% | 14% | 7% | 0% | 0% | 4% | 38% |
| the batch | 227 | 18,761 | 333 | 74 | 56% | 8% | 10% | 0% | 0% | 3% | 22% |

After the load, half of the jobs were done in 63 s, 90% in 213 s and 99% in 227 s.

**Why the last were last.** In the load it was machine 5, whose host took half of its time. The load's tail came to 20 s, against 51 in the first run, and 14 of those were in registering.
In the batch, five machines shared the tail, and four of them had under 6% stolen. With five passes on cores that are 74% busy, "more work" is mostly a wait for a core that another pass has.

**What stands in the way.**

1. **PageRank's bytes.** They are 209 of the 283 GB of messages, and nothing that was tried shrinks them within its bound. The batch's 333 GB need 160 s at 130 MB/s, which is over the aim by itself.
2. **Processor time.** The batch's 18,800 core-seconds need 152 s of these machines. They fell by a ninth from the first run, on other machines. The profile is flat: no function has more than 6%.
3. **Memory.** The heaviest PageRanks ran at width 8 and lasted 217 s of the 227, though the fullest node used 15.6 GB of its 26.8. The scheduler's model says that ample memory would gain only 12%.
4. **The load's phases do not overlap,** and it keeps 58% of the cores busy. Its 8,100 core-seconds alone need 66 s. A third of its time is reading, in which the nodes also generate the graph.

We had also considered letting the other nodes take 6% more, and not 3%, to relieve slow ones further. The relief now goes to the slowest first instead.
The real size has not run with these changes, so whether its passes now begin promptly is known only from 32 nodes on one host.

## On one quiet host

`phantom bench --data DIR` ran the 200 jobs of `generate --model payments --edges 5e7` on 32 cores, with no limit on memory, three times for each build in turn. The figures are medians, and no run was more than a tenth from its median.
The answers of 12334768 were checked in one run of each shape, except under `full`. Those of 32410fc1 were not.

| nodes × threads | the batch, s | its core-seconds | sent, MB | summed peak, MB |
|---|---|---|---|---|
| 1 × 8 | 5.0 → 4.3 | 36.7 → 32.3 | | 1,240 → 1,660 |
| 16 × 2, in one group | 5.1 → 4.2 | 122 → 102 | 2,910 → 2,910 | 2,330 → 2,720 |
| the same with `--mirroring full` | 5.5 → 4.8 | 134 → 118 | 3,740 → 3,950 | 2,760 → 3,210 |
| 64 × 1, in one group | 7.9 → 6.8 | 215 → 183 | 5,120 → 4,900 | 5,310 → 6,130 |

**The batch gained about a seventh, and peak memory rose by a sixth to a third.** The aims were set on another generator's night, so the old build's figure here is the one to compare with.

| | 32410fc1 | now | aim |
|---|---|---|---|
| one node's processor time, over the plain programs' 19.4 core-seconds | 1.9 | 1.7 | 1.2 |
| 64 nodes' processor time, over one node's | 5.9 | 5.7 | 2.0 |
| bytes and peak memory on 16 nodes, over `full` | 0.78, 0.85 | 0.74, 0.85 | 0.5, 0.7 |
| ten jobs on 1,000 nodes over 32, in one checked run: 34 s and 0.48 | not run | 71 | 15 |

`python3 -m benchmarks.money account --rows 3e7 --only "two hops"` ran once there.

| | now | aim |
|---|---|---|
| `edges --at` | 2.2 ms | 5 ms |
| two hops, when idle | 26.5 ms | 25 ms |
| two hops for 40 analysts | 83 a second | 100 |
| their 99th percentile beside a night | 1.2 s, with a median of 71 ms | 0.25 s |
