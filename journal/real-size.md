# Rehearsing the real size

Phantom is meant for 3e9 vertices and 6e10 edges, and had never run above 5e9 edges. One attempt at that size costs most of what we can spend, so we rehearsed it three ways.
**[The fourth attempt](#the-fourth-attempt) ended, with every answer right.** The sections before it tell how we got there.

Each rehearsal is one run of `benchmarks/machines.py large`, on a [lifted graph](lifted-graph.md) with 20 edges a vertex, on virtual machines of 8 cores, 32 GiB and 24 GB of free disk.
All had TLS, three members of etcd, `--slow-after 60` and `--lose-after 120`. A lost machine's processes are stopped, and never go on. The check ran beside the nodes.

| | the real density | the real number of nodes | a tenth |
|---|---|---|---|
| flags | `--edges 1.9e9 --pad-bytes 32 --memory 25GiB` | `--edges 2e9 --pad-bytes 32 --nodes 128 --threads 1 --memory 860MiB` | `--edges 6e9 --pad-bytes 256 --memory 25GiB` |
| machines, build | 5, soon after ab5fcef | 16, 84e8534 | 16, abce60c |
| the load | 117 s | 51 s | 278 s |
| the night | given up at 400 s, with 142 jobs done | given up at 340 s, with 131 | **all 200 in 625 s** |
| results that were checked | 140, all right | 132, all right | **200, all right** |

## The tenth

299,999,700 vertices and 5,653,337,625 edges. The machine was slowed as the load ended, and the other lost 52 s later.

| | |
|---|---|
| jobs an hour, load included | 1,153 |
| the nodes' core-seconds | 30,100, which is 151 a job and 5,300 for 1e9 edges |
| busy, counting the cores of the two faulty machines | 38%, where the aim is 50%. With the tunnels and the check, 52% |
| peak memory | 293 GB summed, and 24.8 on the largest node. One layout is 36.5 GB |
| sent | 1,040 GB, of which 562 by the load's end. Passes that ended sent 359 |
| disk | 115 GB a copy of the snapshot. The fullest machine had 1.7 GB left, just before the load ended |
| checkpoints | none was due, so the 66 jobs that were interrupted began again |
| faults | the slow machine was found after 3 s, and the lost one after 8. New layouts took 13 and 18 s. Two copies of everything after 130 s |
| waits after the load | half of the jobs had none, and the longest was 273 s |
| `estimate` | a layout of 43 GB, 18% too high. A node's load of 7.2 GB, against 9 before the first pass |
| the expected finish | 388 s at first, which was before the faults, and 501 s halfway |
| the check | 2.5e10 rows, with a largest relative error of 1.3e-7. It took 6,000 core-seconds, a fifth of the night's, and 3.9 GB on a machine, and ended 4 s after the last job |

## What broke

| seen | cause | |
|---|---|---|
| Nearly every pass stopped for up to 17 s at its first superstep | It [saved a checkpoint](checkpoints-by-replay.md) before its state had been measured | mended |
| After a loss, no pass ran for 60 s | The ring was divided into groups too small for the passes, and then joined again | mended in the scheduler |
| PageRanks ran one or two at a time | A pass was cut to the jobs that fit at its full width | mended in the scheduler. In the tenth they still ran four at a time beside a long pass |
| (by reading) A client would fetch every large blob twice | It asked the second holder after 0.5 s, however much had come | mended |
| A slowed machine with eight nodes held up the night for 200 s | Nodes of one thread have one core each either way, so only their links were found slow, one node at a time | [mended](bugs/slow-machine-judged-by-node.md) for its link, and not rehearsed again |
| No pass started in the load's last 98 s | One pass had a single superstep, and yet ended only with the load. Passes kept their answers and their memory until their jobs could be committed | [mended](early-commits.md#answers-that-wait-for-a-load), and not rehearsed again |
| Storing 256 bytes of padding took 150 s, and about 7 GB of scratch files on a machine | Not profiled | open |
| A fault undoes every pass that is running, up to 100 s of work here | The first checkpoint of a state of gigabytes is due after twenty minutes | as [intended](checkpoints-by-replay.md) |

We also read the code for numbers that outgrow 32 bits. Placement names the vertices of the whole graph in a `u32`, and no run had used the top bit. So we stretched those ids over 3e9 and
multiplied the weights by 1,600, in a build that was not kept. On 3.75e7 edges and 8 nodes it left 1,199,822 message slots, against 1,196,298. We found no overflow.
A node's read of a blob from another is still hedged after 1 s whatever its size, which may double a large one's traffic.

We had feared the hubs. Eight of them have 2.5% of all edges' ends, and one node of 128 has 0.8%. But on 128 nodes at 2e8 edges, the largest node's peak memory was 1.11 times the median, and its disk 1.4 times.

## What the real night will take

This is a projection. It is for 128 such machines with one node each, which is 1.25 times the tenth's edges on a machine.

**The number of nodes matters more than the size.** A PageRank's bytes follow the message slots, of which there are 0.034 an edge on 8 nodes and 0.155 on 128. On 128 nodes the night's
PageRanks sent 154 bytes an edge, and kept the links full at 355 MB/s. So times come from the second rehearsal, multiplied by the 3.75 times as many edges on a machine.

| | |
|---|---|
| memory | A layout of 2.7 GB a node. `estimate` asks for 15.4 GiB a node, or 20.2 on 96 machines. Give 24 GiB, which leaves the check 5 GB |
| disk | 5.5 GB a machine for two copies of the graph, and 6 for 128 bytes of padding. The tenth's 14.4 GB was too close. Results add 6.3 GB, so some will be removed |
| the load | 190 s, and the padding beside the first passes |
| the batch | 190 s for PageRank, and 110 for the first pass of betweenness. The rest did not end on healthy machines, and we guess 220 s |
| two faults | about 150 s |
| the nodes' processor time | 85 core-hours, and the check 8 to 17 |
| **machines held** | about 14 minutes, and 2 to start them: **about 280 core-hours**. The tenth's time alone, scaled, gives 260 |

So the cores would be about a third busy, and the aim of 50% is likely to be missed on these links. Half the size on 64 machines would cost about half.

## The real size

**Does the night end rightly at 3e9 vertices and 6e10 edges, through two faults, and what waits there?** Only the size itself can say. No run has had over 2^31 vertices, a hub of 7e8 edges, or
128 machines that each hold a full share. Fewer machines cannot hold it: [the real density](the-tenth.md#the-third-question) already filled 21 GB of a 25 GB disk, so the padding is 64 bytes.
The night is given `--groups 1`, since the scheduler has just chosen groups badly at this density, and that would cost a third of the run.

### The first attempt was given up in its load

fed8c89b ran for 320 s on 128 machines, which cost 136 core-hours with their start. No job had begun.

| second | |
|---|---|
| 0 to 123 | Reading, which takes about 46 s in the tenth. One machine had 40% of its time stolen, and splits are dealt in advance. It was presumably the one that all waited for |
| 91 to 220 | Every listing of jobs was refused as `busy`, and 99 of the 112 checkers gave up |
| 139 | That machine's link was found slow, at 34 MB/s. The load went on without it, from the edges that it had read |
| 140 to 270 | Registering took 37 s, ranking 12, probing 16, sampling 22 and the first clustering 41. The tenth takes 15, 5, 4, 15 and 10 |
| 277 | Another link was found slow. The load began again with reading, since edges are not kept on disks this full |
| 292 | That link was well again |

A node's peak was 13.3 to 15.5 GB, as worked out beforehand.

- **Among 128 machines one is always slow for a moment.** There were two verdicts in 280 s, and a load needs over 300 s without one. So it might never have ended, and we stopped paying.
  A verdict threw away any amount of work at once. Sixteen machines had never shown that, since their verdicts are eight times rarer and their loads half as long.
- **A listing was counted twice.** It waited its turn for 4 MiB of its caller's budget, gave that to the next in line, and then asked for its real size without waiting. With nine callers in line that always fails,
  and each then tried again after 0.1 s. One host had never had nine listings of one caller at once.

### The second attempt

**With patience for slow machines, second readers and listings mended, does the load end, and then the batch?** The first attempt never reached a job, so its question stands, and nothing smaller answers it.
Each machine is first timed for a few seconds, and any that loses much of its time to other tenants is left out, as an operator would do. If the load has not ended after 480 s, we stop again.

db2525db was given up too, after 245 s and 117 core-hours. Four of the 128 machines had over a fifth of their time stolen in the first timing, so 124 took part.

| second | |
|---|---|
| 0 to 80 | Reading. Nodes read from 2.0e8 to 6.8e8 rows each, by their pace |
| 80 to 201 | Registering took 78 s, ranking 17 and probing 26. In one sample of 4 s, half of the machines had from 13% to 64% of their time stolen, and each took in about 40 MB/s |
| 172, 178 | Two links were found slow |
| 232 | After 60 s of patience both were shunned, and the load began again with reading |
| 245, 247 | Both were well again, as soon as the load had stopped sending |

No listing was refused. **We had guessed that patience would be enough, and that a bad machine stays bad. Both guesses were wrong.** The machines share their hosts, perhaps with each other, so
which ones are slow changes from minute to minute, and the timing beforehand had found almost none of them. Neither of the two that were shunned had much time stolen in that sample.

What to change before a third attempt:

1. **Shun a node only if that ends the work sooner.** While many others are nearly as slow, it gains nothing. A load that cannot resume should not be restarted for a node that still makes progress.
2. **A verdict lasts too long under load.** It takes three comparisons in a row at one and a half times the threshold to clear one, which a busy link seldom gives.
3. **Measuring never stopped.** There were 332 rounds on links in 245 s, most on 16 or 33 nodes at once. What those take from the load's own traffic was not measured.
4. **Keep the read edges,** at least until the disk is really needed for the topology. Both late restarts had to read again.
5. Second readers shortened reading from 123 s to 80, on other machines. But a node that has read more also has more to register, which may be part of the 78 s.

Nothing of the batch has been seen at this size, nor has a machine been destroyed there.
Both builds also had [a fault that could stop a pass](bugs/shrunken-window-stops-a-pass.md).

### The third attempt

**Now that a slow node is shunned only once that pays, does the night end rightly, and what waits?** No job has yet run on over 2^31 vertices, and fewer machines cannot hold the graph.
Reading the code also found that all nodes sent their packed blocks to one node at a time, which no run had reached. The scheduler chooses its own groups this time.
We stop if the load has not ended after ten minutes, or if the night stops making progress.

**89b16733 loaded the graph in 499 s. We stopped it 852 s later, with 39 jobs done, all of them right.** The machines were held for 433 core-hours, where we had expected under 300.
Nobody looked at the night from second 340 to 1,180, so it was stopped later than it should have been, and no machine was destroyed.

| | |
|---|---|
| the graph | 2,999,996,728 vertices and 56,531,697,402 edges. One copy is 567 GB, with 64 bytes of padding |
| checked | 17 of `kcore`, 16 of `bfs` and 6 of `betweenness`: 2.9e10 rows, with a largest relative error of 7.9e-8. No `pagerank` or `cc` ended |
| jobs an hour, load included | 104, counting only those that ended |
| the nodes' core-seconds | 295,800, or 5.2 µs an edge, where a lone machine takes 2.0 for a whole night. The load took 110,700 |
| busy | 21%, or 29% with the tunnels and the check. Another 7% was stolen |
| sent | 3,008 GB in the load and 2,652 after it, which is 47 and 24 MB/s a machine |
| peak memory | 2,207 GB summed, and 18.8 on the largest node, of 25.8 allowed. The graph was 377 GB, and the kept results' state and buffers 440 and 2.6 |
| the fullest disk | 18 GB |
| checkpoints | 10, of 420 GB in all. They stopped a node's passes for 18 s, and the slowest took 43 s to store |
| waits after the load, of jobs that started | 450 s in the median, and 468 at most |
| `estimate` | a layout of 545 GB, 44% too high. A node's load of 11.0 GB, 30% too low |
| the expected finish | second 947 at first, and about 2,100 when we stopped |

| second | |
|---|---|
| 0 to 163 | Reading took 72 s, registering 85 and ranking 6 |
| 163 to 331 | Placement |
| 331 to 499 | Edges went to their blocks in 78 s, and were packed in 30. Seven verdicts on links came during the load, and none restarted it |
| 499 to 539 | The last of those nodes was shunned as the load ended, when nothing seemed at stake. The layout that had been built beside the load was thus lost |
| 539 to 794 | Three passes ran. PageRank saved its fifth superstep. One profiled machine was idle for 76% of that time |
| 794 | One machine had just been confined to one core, which led the scheduler to divide the ring in two. The groups never formed, and no pass ended or started |
| 871 | That machine was shunned, 79 s after it was slowed |
| 966, 1,094 | A link was silent for 8 s. All passes stopped, and 8 s later a node left the ring, to return soon after |
| 905, 1,036, 1,139 | A layout over 126 nodes was ready, after 34 to 62 s. It was dropped unused for one over 127, which took 44 to 49 s more |
| 1,186 to 1,351 | Four passes ran |

So of the 852 s after the load, passes ran on healthy machines for about 460. What we learnt:

1. **Shunning only once it pays works,** and the load ends. Nothing overflowed, and memory and disk were enough.
2. **We had mended one way of throwing work away, and there were others.** A silent link stops all passes, and a node that returned had a new layout dropped. The latter and the needless division are [mended](planning-a-real-night.md), but not yet on real machines. On sixteen machines a layout takes 15 s and such events are rare.
3. **Every superstep goes at the pace of the worst link of the moment.** Most of the time some link measured 3 to 40 MB/s, against a median of about 170, and it was another one each minute.
   That is our reading of the idle cores. Whether the fault lies in the shared hosts or in our own windows was not separated. Groups would confine it, but do not fit in 24 GiB.

**A projection.** The summed peak of 2,207 GB would fit on ten machines of 256 GB, and on eleven with one to spare. At the tenth's 3.6 µs an edge, the night is 60 core-hours of computing, which eleven machines
of 32 cores would do in about 20 minutes if half busy. So memory sets the least number of machines for a night of six hours, and time does not. `--mirroring full` was not run at this size or at the tenth.

## A year of payments, at a thousandth

`python3 -m benchmarks.money year --nodes 4 --memory 14GiB` at db2525db, on a host that was also compiling and testing. It was stopped in the second of its three nights, to free the host.

| | seconds | core-seconds | peak, GiB | |
|---|---|---|---|---|
| the first load | 27 | 149 | 7.6 | 2.3e8 rows, from 6.3 GB of Parquet. A copy is 2.1 GB |
| the analysts' night | 638 | 2,176 | 16.2 | 154 passes, and 55 GB sent. DuckDB checked four of the 200 answers, and agreed |
| the export | 8 | 40 | | 5.9 GB |
| the second load, with `--like` | 9 | 121 | 15.0 | 6.2 GB of input were not read again |

So with one day of 365 replaced, `--like` saves only a fifth of the processor time. And the analysts' jobs hardly share passes.

## The fourth attempt

### First the tenth

**Do the new load, the seats and the new passes hold at a node's real share of edges, on separate machines, and what do they gain there?** All of them have run only on graphs a hundredth as large,
and a failure would cost the one attempt that we can afford. The tenth needs 16 machines of 8 cores and 400 GiB, so one host cannot hold it. It also gives the tenth's load and batch beside their aims of 85 and 140 s.

They held: all 200 answers were right, with no epoch and no shunning. The machines cost 18 core-hours. The build was 4f8383b8 merged with a7f77eb8.

| | 8b9936b1, on other machines | now |
|---|---|---|
| the load | 146 s | 128 s |
| the batch | 206 s | **232 s** |
| core-seconds, of which the load | 21,500 | 21,800 and 6,500 |
| sent, in the load and after it | 572 GB in all | 169 and 397 GB |
| the largest node's peak, of 26.8 GB | | 16.7 GB |

Plain TCP gave a machine 250 to 360 MB/s, and 6% of all time was stolen. **We had expected betweenness's wide rounds to shorten the batch, and they were never used.** The scheduler gave that
algorithm 8 lanes, for a pass of 221 s, and then ran five passes of one to three jobs. It had reserved one and a half times the memory that was used. Core numbers took 442 supersteps and 143 s.

### Then the real size

**With patience, seats and the cheaper load, does the night end rightly at 3e9 vertices and 6e10 edges, with one machine slowed and one destroyed, and what waits?** No PageRank has ended at this size,
no machine has been lost at it, and fewer machines cannot hold the graph. We have 57 minutes of 128 machines, and expect 8 for the load and 20 to 30 for the batch. We stop after three minutes without progress.
The machines have no rack labels, since with those the load still left no spare.

**The night ended after 2,532 s, with all 200 jobs done and every one of their 2.6e11 rows right.** The aim of 20 minutes is missed by a factor of two. The build was 8d31eeb4 merged with 797fa459, so it lacked
the segments, the dealing of wide rounds, and the rule that a slow node works on beside its spare's build. It is one run, and the machines cost 794 core-hours.

| | |
|---|---|
| the machines | The median one lost 23% of the time that it wanted, a tenth of them over 39%, and the worst 64%. Plain TCP gave a barriered all-to-all 65 MB/s a machine |
| the graph | 2,999,996,728 vertices and 56,531,697,402 edges. One copy is 573 GB |
| the load, and the batch | 784 s and 1,748 s, which is 284 jobs an hour |
| the check | a largest relative error of 2.2e-7, for 50,200 core-seconds. It ended 25 s after the last job |
| the nodes' core-seconds | 501,000, of which the load took 115,000. Cores were 19% busy, or 27% with the tunnels and the check |
| sent | 2,306 GB in the load, against 3,008 in the third attempt, and 7,651 after it. PageRank's messages were 3,494 GB of those, betweenness's 835, and checkpoints 577 a copy |
| peak memory | 2,128 GB summed, and 18.5 on the largest node, of 25.8 allowed |
| the fullest disk | 19 GB. 180 results were removed after their check, to make room |
| reactions | 25 verdicts of slowness, 3 shunnings, 2 new epochs and 2 layouts after the load's. 44 jobs were restarted, all from a checkpoint |
| the expected finish | second 2,045 at first, and 2,415 halfway |

| second | |
|---|---|
| 3 | One machine was silent for a moment, so the load began again with a spare in its place |
| 3 to 199 | Reading took 127 s, and the ids and their registering 67 |
| 199 to 460 | Placement. Probing took 44 s and sampling 91, against 21 and 36 before. The search itself took 103 s |
| 460 to 784 | Edges went to their blocks, and were packed and stored. Machine 64 had under two of its eight cores from second 266 on. When we looked, another machine was 94% idle |
| 784 to 818 | That machine was shunned as the load ended. A spare took its seat in 33 s, and the others kept their layouts |
| 818 to 981 | **Three passes stood at superstep 0.** For about a minute of that, nobody could reach one machine. Nothing restarted |
| 1,060 | The planned slowing struck machine 64, which no longer had a seat. So it tested nothing, but the machine had been slowed as much by its host |
| 1,124 to 1,214 | Machine 0 was stopped with its member of etcd, and then destroyed. It was given up after 42 s. **A second node was shunned in the same instant, at no price,** so there were two seats for one spare, and all 125 nodes built a new layout, in 48 s |
| 1,214 to 1,854 | Searches, components, cores and betweenness. **No PageRank ran.** Two passes of betweenness held 13 GB a node to their ends, when each had one job left |
| 1,854 to 2,532 | PageRank, in three passes. The heaviest began last, and ran alone for the final 342 s, at 13 to 22 s a superstep at first |

We twice thought of stopping, at seconds 1,100 and 1,790, when 30 s a superstep of PageRank seemed to leave no chance. That guess was wrong: later lanes are far lighter than the first, and the scheduler's forecast was better than ours.

What to mend, by what it cost:

1. **Start the heaviest PageRanks first, and keep them running.** After the loss the scheduler resumed everything else before them. They use the links while the thin passes wait at barriers, so side by side the batch might have taken 1,200 s.
2. **Reserve what a pass uses, and give it back as its jobs end.** The fullest node used 18.5 GB, and yet PageRank waited 640 s for memory.
3. **A load has no way round one slow machine.** Machine 64 cost it 263 s by the leader's own count. Its price grows as fast as the waiting, so it is never shunned. A spare would have to take over its part alone.
4. **A pass takes 60 to 160 s to begin.** We suspect the reshaping of its filters' columns, which asks every holder eight at a time and so waits for the slowest again and again. One node also dropped about 100 connections a minute as timed out. Neither was profiled.
5. **Do not shun a node at a loss if that leaves too few spares.** It cost every survivor its layout, and that node was well again 92 s later.
6. One round of betweenness went on for 1,061 supersteps, where the tenth's took 412. It may have been given up for memory and begun again, which is not logged.

### The eighth

**Does the scheduler now form groups by itself on 128 machines, what do they gain, and does a night without faults begin at most one epoch?** Only a model says so, and it was fitted to two runs. Stolen time among many machines
is the whole cause, and one host cannot show it. So we run the eighth once on 128 machines of 4 cores, with default flags and every answer checked.

**It formed five groups, began no epoch and shunned nobody, and all 200 answers were right.** The build was e7043591, with `--check-last`, and the machines cost 83 core-hours. The earlier build did not run on these machines,
whose links were worse: plain TCP gave 49 MB/s, against 62 to 80 then.

| | 32410fc1, on other machines and unchecked | now |
|---|---|---|
| the load | 132 s, and 337 GB sent | 99 s, and 245 GB |
| the batch, for which the aim is 110 s | 261 s in one group, and 998 GB. With `--groups 4`, 177 s | 192 s, and 761 GB |
| the batch's core-seconds | 43,800. With `--groups 4`, 32,100 | 40,400 |
| new epochs | 16 in 16 minutes | none in 5, with 5 verdicts of slowness |
| the first forecast of the batch | | 153 s |

The model had said 189 s. Forming took 22 to 33 s, and 58 for one group. Passes again took some 20 s to begin: a search of four supersteps lasted 46 s.
