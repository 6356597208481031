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
