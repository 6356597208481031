# The tenth: where sixteen machines wait

The tenth is `benchmarks/machines.py large --edges 6e9 --vertex-count 3e8 --pad-bytes 128 --memory 25GiB --slices 7`, on 16 machines
of 8 cores, with no fault. 4da87425 took 619 s and was 47% busy. The aim is 240 s.

## The first question

**With full passes and no suspensions, where do the cores still wait?** One host cannot say. [The slow night](long-night.md) is 73% busy with the
build that was 47% busy on machines, since its nodes have two threads and lend each other their cores. Nor can it hold 3.75e8 edges on
each of sixteen nodes, which is what decides how many lanes fit. Fewer machines would have fewer message slots an edge, so the smallest
cluster that answers is the tenth's own. One run of 8f6c7d99, with the load's phases logged and one node profiled.

### 8f6c7d99 took 620 s

The guess was that the suspensions and slivers had cost a third. They had cost no time at all that one run can show. All 200 answers were right.

| | 4da87425 | 8f6c7d99 |
|---|---|---|
| load + batch, s | 214 + 405 | 247 + 372 |
| core-seconds | 37,300 | 32,000 |
| busy | 47% | 40% |
| sent, GB; during the load | 1,080; 336 | 860; 312 |
| passes; checkpoints | over 25; 36 | 9; 0 |
| the largest peak, of 27 GB | 16 | 17 |

The two runs had different machines, so a difference of a tenth means nothing.

- **The slowest machine sets the pace of the batch.** One needed a quarter more processor time for the same share, and had a tenth stolen. It had
  half a core idle while most others had three.
- **Links are uneven, and dear.** Plain TCP from all to all brought a machine from 130 to 470 MB/s, 300 on average, and took two of its cores.
  Phantom seldom passed 130. Disks wrote 0.8 to 1.8 GB/s.
- **PageRank is the critical path.** Betweenness reserved 11.5 GB a node for 362 s and used 5. So PageRank ran as four passes, nearly in a row, of 8, 8, 16 and
  4 lanes, from the load's end to the night's. They sent 357 of the passes' 466 GB.
- **The ends of the placement's line are uneven.** The first machine again had half the work of the others, and the last had the most memory in use.
- **Nothing in the load overlaps:**

  | seconds | phase | cores of 8 | MB/s |
  |---|---|---|---|
  | 0 to 36 | reading. Fifteen machines then wait 18 s for the slowest | 6, then 0.5 | 0 |
  | 36 to 59 | registering and ranking | 1 | 100 |
  | 59 to 131 | placement, of which 26 s are sampling | 2.5 | 90 |
  | 131 to 162 | edges to blocks, and packing | 3 | 130 |
  | 162 to 193 | storing the topology, and fetching it for the layout | 0.8 | 60 |
  | 193 to 246 | the layout, and properties | 3.5 | 130 |

- The check runs beside the night at a low priority. It took 6,700 core-seconds, over half of them in the first minute, when it fills every idle core. What that costs the night was not isolated.

## The second question

**Do the mends for those five findings shorten the night, and what waits now?** Four of them cannot show on one host: peers that take turns on a
link with a real round trip, smaller parts for slower machines, PageRank beside betweenness in 25 GiB, and a vertex table that is copied while
the edges are read. One run as before. A second, on the same machines and with `--check-last`, says what the check beside the night costs it.

### 4293b544 took 466 s, and 462 s with the check last

All 200 answers were right in both. The aim is missed by a factor of two. The machines were not those of the first question.

| | 8f6c7d99 | 4293b544 | the same, `--check-last` |
|---|---|---|---|
| load + batch, s | 247 + 372 | 165 + 301 | 116 + 346 |
| core-seconds; during the load | 32,000; 10,200 | 22,700; 6,700 | 22,700; 6,200 |
| busy | 40% | 38% | 38% |
| sent, GB; during the load | 860; 312 | 772; 234 | 695; 233 |
| passes | 9 | 16 | 17 |
| the largest peak, of 27 GB | 17 | 21 | 25 |

- **The check may cost the load 50 s,** most of it in reading and registering. But the second night also ran on machines whose memory had been touched
  once, which one pair of runs cannot tell apart. Its batch then lost a minute in which nearly only one machine worked. That machine had 805 s stolen in all, and the cause was not found.
- **PageRank is now bound by the links.** Its two full passes ran side by side for 210 s and sent 315 GB, with 140 to 190 MB/s leaving the average machine. That is
  about what the slowest machines took in with plain TCP in the first run. Faster kernels gain nothing there. Fewer message slots, groups and fewer bits would.
- **The order of the passes is wrong.** Both PageRanks start together and share the links while the cores idle. Betweenness, which mostly computes, then runs with the
  links a third full. One of each at a time would overlap them.
- **Betweenness runs in slivers again:** ten passes of one to six jobs, where 8f6c7d99 ran one of eighteen. A guess is that each is filled to the room that
  the last has left, and a pass of one job takes nearly as much as one of six.
- **One machine still gets half a share,** since parts have no lower bound.
- **No job started during the load,** because the layout is now built only as the load ends.
- **The load sends 41 bytes an edge,** which alone takes 90 s at 160 MB/s. Splits are still dealt in advance, so reading waits for the slowest machine.

## The third question

**Will the real size fit, and survive its two faults?** One attempt at it costs ten times a tenth. By arithmetic a node's load peaks at 17 GB, and its disk at 15 of 24 GB before
results and repair, but no run has had 4.7e8 edges on a machine since the load was rebuilt. One host cannot hold even four such nodes. So one night has the real density on 16 machines
(7.5e9 edges in 24 GiB), with four racks, one machine slowed and one lost. Before it, one plain tenth says what fewer bytes and narrower passes have gained on real links,
and whether [the model](planning-a-real-night.md) that predicts the real size's cost can be believed.

### 8b9936b1 took 352 s, and 736 s at the real density with two faults

All 200 answers were right in both. The two nights held their machines for 43 core-hours. The machines were again others, so only the bytes compare exactly.

| | 4293b544 | 8b9936b1 | the same at 7.5e9 edges, with racks and faults |
|---|---|---|---|
| load + batch, s | 165 + 301 | **146 + 206** | 181 + 555 |
| core-seconds; during the load | 22,700; 6,700 | 21,500; 6,500 | 38,500; 7,900 |
| busy; after the load | 38% | 48%; 57% | 41%; 43% |
| sent, GB; during the load; by passes that ended | 772; 234 | 572; 212; 249 | 969; 254; 209 |
| passes | 16 | 15 | 23 |
| the largest peak, GB | 21 of 27 | 21 of 27 | 22 of 26 |
| the fullest disk, of 25 GB | | 16 | 21, with 96 bytes of padding and checked results removed |
| the finish that was expected first, and halfway | | 369, 334 | 1,134, 543 |

- **The links no longer bind.** They carried 109 MB/s after the load. The model had said 271 s for the batch, without the fewer bytes.
- **The parts are even now.** A machine's processor time was 0.89 to 1.18 of the mean.
- **The load is now the larger miss.** Its first 66 s are reading, registering and ranking. In those the check solves its 200 jobs and takes every idle core, about 300 core-seconds a machine.
- **At the real density the scheduler chose two groups, which the model had not foreseen.** Nothing ran for 37 s while they formed, and then passes had 2 to 8 lanes.
  The slow machine was found after 4 s, and the lost one after 8. Two copies were back 96 s after the loss. Of 52 interrupted jobs, one had a checkpoint.
- The second night's raw samples and profile were not kept.
