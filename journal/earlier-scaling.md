# Scaling, as earlier builds were measured

Sixteen machines run a 200-job night over 3e8 edges in 15 to 20 s, load included. On a rough graph that is over four times as fast as 37d3a4b, whose passes
could not be split or moved, and takes a third of the memory. On payments and Chung-Lu it is 1.7 and 1.4 times as fast. Where memory is tight at 1e9 edges, 16 machines are 5.9 times as
fast as 4. **Where it is plentiful, they are only two to three times as fast as one.**

## The last full set

These figures are of 33ff473. A time is the load plus the batch, and a ratio compares medians. Three figures in a cell are for
`rough`, `payments` and `chung-lu`, at 3e8 edges on 16 machines. The column for 0e244e4 was measured earlier, on other machines.

| | aim | 0e244e4 | measured | |
|---|---|---|---|---|
| default flags: jobs an hour against 37d3a4b | ≥ 2.5× | 4.1×, 1.6×, 1.07× | 4.4×, 1.7×, 1.4× | **met** on rough, **missed** on the others |
| the same against one machine | ≥ 8× | 4.3×, 3.2×, 3.3× | 2.3×, 3.1×, 2.7× | **missed** |
| how busy the cores are during that batch | ≥ 60% | 47%, 43%, 44% | 51%, 47%, 55% | **missed** |
| the default's time against the best `--groups` or `--memory`, on rough | ≤ 1.15× | 1.01× | 1.04× | **met** |
| `--memory 640MiB`: jobs an hour against the better of 32c87b2 and 37d3a4b | ≥ 2× | 2.05×, 1.94×, 1.78× | 1.97×, 1.90×, 1.97× | narrowly **missed** |
| rough at 1e9 edges in tight memory: 16 machines against 4 | ≥ 3.3× | 4.8× | 5.9× | **met** |
| the same 16 against 37d3a4b | ≥ 2.5× | 3.0× | 3.6× | **met** |
| the load alone, against 37d3a4b's time | ≤ 0.6× | 0.66×, 0.75×, 0.84× | 0.50×, 0.88×, 0.94× | **met** on rough, **missed** on the others |
| the machine with the longest pass (for 33ff473, the second longest) is lost halfway through the batch | ≤ 1.25× + 8 s, or 38.4 s | 33.2 s of 41.1 | 28.0 s | **met** |
| a machine is lost halfway through the load | the same | 42.0 s of 41.1 | 30.8 s | **met** |
| one link carries 200 Mbit/s throughout | ≤ 1.25× | 1.31× | 1.245×, from 1.20× and 1.29× | barely **met** |
| a 2-hop search in the middle of the night | ≤ 2 s | 0.31 s, the slowest of 65 | 0.43 s, the slowest of 100 | **met** |

The fourth row and the last four rest on one or two runs, and the same night varies by a tenth or more. So the close verdicts could go either way.

### How it was measured

The machines are virtual, with 8 cores and 32 GiB on shared hosts, a node on each, and TLS off. Their round trip is 2 to 3 ms, their links carry
about 300 MB/s through tunnels that use their cores, and **their speeds differ by up to 2×**. Every night has a new cluster, and loads
Parquet files from `phantom generate --model M --edges E --pad-bytes 128`. Builds that are compared took turns on the same machines.

```sh
benchmarks/machines.py run --addresses A,B,… --rank R --credentials C --data D --scratch S --out O \
    --build new=PATH --build old=PATH new:rough:3e8 old:rough:3e8 new:rough:3e8:jobs=0    # on every machine
benchmarks/machines.py table O…
```

The sections below give each night's settings. 33ff473 takes its batch while the load runs, so its *batch* is what is left when the load has
ended. *Peak* is the sum of the nodes' peak resident memory, *sent* is the batch's own count, and *busy* is the nodes' processor time over all their
cores' time during the batch. Every run that was made is listed.
*Verified* names the runs of which `phantom verify` checked 20 answers, drawn at random, or five at 1e9 edges.
**It found no wrong answer among those 460.** The other runs, and the older builds' answers, were not checked.

### Default flags

| | load + batch, s | jobs an hour | peak, GiB | sent, GB | busy | verified |
|---|---|---|---|---|---|---|
| **rough**, 16 machines | 8.4 + 11.2, 7.9 + 11.3, 8.9 + 9.8 | **37,400** | 29, 31, 29 | 22 | 52%, 50%, 51% | the third |
| 37d3a4b | 14.7 + 74.7, 16.7 + 64.0, 12.6 + 71.4 | 8,600 | 79, 82, 83 | 12 | 20%, 22%, 20% | |
| one machine | 14.7 + 29.8, 14.7 + 29.8, 14.8 + 30.9 | 16,200 | 10, 10, 10 | | 94% | the first |
| **payments**, 16 machines | 7.6 + 7.3, 7.4 + 7.2, 7.9 + 8.4 | **48,400** | 23, 23, 24 | 19 | 47%, 50%, 47% | the first two |
| 37d3a4b | 8.6 + 16.6, 8.6 + 16.8, 10.0 + 17.8 | 28,300 | 53, 54, 54 | 11 | 53%, 51%, 50% | |
| one machine | 17.3 + 24.9, 16.3 + 30.3, 16.6 + 29.6 | 15,600 | 11, 8.9, 9.0 | | 95% | the first two |
| **Chung-Lu**, 16 machines | 5.1 + 10.7, 5.9 + 10.1, 4.9 + 9.6 | **45,600** | 55, 55, 55 | 11 | 55%, 52%, 58% | the last two |
| 37d3a4b | 5.8 + 16.2, 4.9 + 17.0, 4.6 + 14.6 | 32,900 | 51, 52, 51 | 11 | 55%, 51%, 58% | |
| one machine | 18.3 + 24.1, 19.5 + 31.0, 17.5 + 25.7 | 16,700 | 8.6, 8.9, 9.0 | | 93% | the first two |

On rough and payments 33ff473 chose one group and 37d3a4b 16, so it needs under half the memory, but **sends 1.8 times the bytes**. On Chung-Lu both chose 16.
Each graph's lone machine was not one of its 16, so the second row of the verdicts also compares machines. That ratio fell because the lone nights shortened more than the others, on rough from 102 s to 45.

The load alone is `jobs=0`. For 37d3a4b it is the load of the nights above, beside which nothing ran.

| | load, s | peak, GiB | 37d3a4b, s | its peak, GiB |
|---|---|---|---|---|
| rough | 7.3, 7.5, 6.8 | 9.7 | 14.7, 16.7, 12.6 | 7.0 |
| payments | 6.8, 7.6, 7.9 | 9.1 | 8.6, 8.6, 10.0 | 6.9 |
| Chung-Lu | 4.2, 4.6, 5.1 | 8.7 | 5.8, 4.9, 4.6 | 4.4 |

### Groups and memory

Rough on the same 16 machines, with one run each, and not verified. The default is the median from above. In eight groups, one PageRank pass ran on alone for the last 11 s.

| | default | `groups=1` | 2 | 4 | 8 | 16 | `memory=4GiB` | 2GiB | 1GiB |
|---|---|---|---|---|---|---|---|---|---|
| load + batch, s | 19.3 | 18.5 | 21.1 | 24.5 | 38.0 | 23.9 | 21.0 | 22.4 | 26.1 |
| peak, GiB | 29 | 29 | 47 | 71 | 85 | 82 | 30 | 17 | 12 |
| sent, GB | 22 | 21 | 18 | 15 | 13 | 12 | 22 | 22 | 22 |

With `memory=640MiB`, every build ran in one group. Of the two older builds, only the one that had been quicker beside 0e244e4 was run again.

| | load + batch, s | jobs an hour | peak, GiB | sent, GB | verified |
|---|---|---|---|---|---|
| **rough** | 13.9 + 25.5, 9.1 + 25.6, 9.9 + 27.4 | **19,300** | 7.9, 7.8, 8.0 | 23 | all |
| 32c87b2, 182 jobs | 5.9 + 57.5, 6.1 + 64.5 | 9,800 | 7.3, 7.3 | | |
| **payments** | 9.3 + 14.2, 10.5 + 13.5, 8.6 + 11.4 | **30,600** | 7.6, 7.5, 7.8 | 19 | all |
| 37d3a4b | 10.5 + 38.2, 8.8 + 31.9 | 16,100 | 6.7, 6.7 | 36 | |
| **Chung-Lu** | 6.5 + 19.8, 6.0 + 19.7, 5.9 + 20.8 | **27,300** | 8.4, 8.2, 8.4 | 40 | all |
| 32c87b2, 192 jobs | 5.3 + 45.0, 4.6 + 44.8 | 13,900 | 6.7, 6.7 | | |

32c87b2, which is release 0.1, refuses the jobs that do not fit, so it is credited with those that it finished, and timed by its coordinator's log. By time alone, the ratios to it are 1.79 and 1.89.

The aim was for a limit at which only one group *fits*, and **this one is not quite so low for 33ff473**. Asked for two groups, it ran each night's first ten jobs in two
(in 11.7, 9.7 and 7.6 s, and 6 to 7 GiB). Lower limits were not tried, and [an earlier build](dealing.md#tight-memory) took 81 s on rough at 512MiB.

### A graph that needs several machines

`rough:1e9:memory=5632MiB`. That limit was estimated to need groups of four, and fewer machines were not tried. The two runs on 4 machines were on different
ones. Their disks had no room beside the input, so their nodes' folders were in memory, which favours them. For want of that room, a first attempt on 16 machines failed in its load.

| | groups | load + batch, s | jobs an hour | peak, GiB | sent, GB | busy | verified |
|---|---|---|---|---|---|---|---|
| 16 machines | 1 | 34.6 + 45.2, 27.6 + 42.8, 26.9 + 44.8 | **10,000** | 53, 46, 49 | 69 | 45%, 47%, 48% | the last two |
| 37d3a4b, one run | 2 | 42.7 + 213.1 | 2,800 | 45 | 143 | 24% | |
| 4 machines | 1 | 116.5 + 311.5, 115.7 + 302.2 | 1,700 | 17, 17 | 76 | 51%, 58% | both |

The gain is probably more than fourfold because 16 machines also have room for wider passes.
Five answers take the reference three to five minutes. A check of 20 from the first run was stopped after 16 minutes, without a verdict.

### Faults and short searches

`rough:3e8:memory=2GiB:groups=4`. In the batch a machine was really destroyed. In the load its node was stopped with its connections left open, which is how a destroyed
machine looks to the others. The failure timeout is 8 s. The destroyed machine's pass takes 8 s on the healthy night, and the longest, the k-cores, 11.

| | load + batch, s | against the healthy night | peak, GiB | verified |
|---|---|---|---|---|
| healthy | 8.0 + 16.3 | | 24 | no |
| destroyed 9 s into the batch, while it ran eight PageRanks, which began again | 8.0 + 19.9 | 1.15 | 22, on the other 15 | yes |
| `lose=load@4` | 13.2 + 17.6 | 1.27 | 25 | yes |
| one machine's link at 200 Mbit/s, which `status` reported | 10.3 + 19.0, 12.5 + 18.8 | 1.20, 1.29 | 21, 22 | the first |
| `searches=1` | 8.7 + 16.4, 8.9 + 15.9 | 1.03, 1.02 | 25, 24 | no |

The searches run one after another, from the end of the load, and each is timed until its output is durable. The median of the hundred took 0.11 s.
[An earlier build](dealing.md#faults-and-short-searches) had one of 2.8 s.

## With groups

These older figures are from before the shared kernels and the present scheduler, and have not been taken again. The machines were of the same kind, and the graphs were
`phantom generate --model chung-lu --edges E --seed 5`, without padding. Here *sent* is what the operating system counted on the links, load included.

### A graph that needs four machines, 1e9 edges

Chung-Lu with `--memory 6000MiB`, at 02f07e0. The three runs on 4 machines were on different machines.
Twenty sampled results of the first run on 16 machines equal the reference's. The other runs were not verified.

| machines | groups | load, s | batch, s | jobs an hour | peak, GiB | sent, GB |
|---|---|---|---|---|---|---|
| 4 | 1 | 44, 57, 57 | 335, 391, 414 | 1,600 | 15 | 189 |
| 16 | 4 | 14, 17, 14 | 109, 121, 112 | 5,700 | 59 | 219 |
| 60 | 10 | 8.0, 7.6 | 49, 46 | 13,000 | 152 | 313 |

The aims were 3× from 4 machines to 16, and 2× from 16 to 64. Only 60 machines could be had.

### A sick or lost machine

One of 16, on the Chung-Lu night with memory to spare, at 7d6f0c8. Each sickness began between the load and the batch. One run each.
Twenty sampled results of the run with the destroyed machine equal the reference's. The other runs were not verified.

| | batch, s | against the healthy | `status` said |
|---|---|---|---|
| all healthy | 18.9, 20.5 | | |
| link capped at 200 Mbit/s | 22.2 | 1.13 | its link carries 13.2 MB/s, against 265.4 on other machines |
| disk capped at 10 MB/s | 20.5 | 1.04 | its disk writes 19.6 MB/s, against 1018.7 on other machines |
| held to one core | 23.1 | 1.17 | its processor gives it 1.0 cores, against 7.1 on other machines |
| destroyed after 10 s | 18.5 | 0.94 | down |

The destroyed machine had only one unfinished job. Losing one of the few that run PageRanks would cost that whole pass, about half the batch.

## Release 0.1, without groups

Phantom runs the 200-job night on 1,000 nodes and 64 machines, over five billion edges, in nine minutes with its load,
and with a machine destroyed partway. It does not get *faster* from being cut so fine: at a fixed size of graph, bytes and
messages grow with the number of nodes. Run one node on each machine.

| goal | result |
|---|---|
| 1,000 nodes on one host ready in 30 s | **met:** 1.1 s |
| an idle node has at most 16 MiB of its own | **met:** 1.8 MiB |
| an empty superstep among 1,000 costs at most 10 bare all-reduces | **met:** 2.4 |
| 1,000 nodes take at most 4× the time of 32 on the same cores | **met:** 2.9× in a verified run, and 2.1× on another host |
| memory and bytes against `full` at each of five sizes | 0.8 to 0.9 of the bytes, and 0.93 to 1.02 of the resident peak |
| every doubling from 8 to 64 machines is faster | **met in the last run**, but not in an earlier one |
| 64 machines are 2.5× as fast as 8 | **missed:** 2.1× |
| the night on 1,000 nodes and 64 machines, 5e9 edges, 1 KB a vertex, one machine destroyed | **met:** 1,345 jobs an hour. 155 of the 200 answers were checked, and all were right |

Every graph here is `--model payments`, generated in the cluster; 1e9 draws give 50,000,000 vertices and
957,274,085 edges. *Five* is BFS, components, all core numbers, 20 iterations of PageRank and betweenness from
one source, to durable output. A figure is from one run unless a range is given.

### One host

`benchmarks/scale.py run FOLDER 32 128 256 512 1000` at f5acfbf: five at 1e9 edges, one job at a time, on 32 otherwise idle AMD
EPYC cores. No node was falsely evicted. That run's answers were not verified, so its two ends were run again at 57d4b43, on a host with
faster cores, and `scale.py verify` found all ten results right.

| nodes | 32 | 128 | 256 | 512 | 1,000 |
|---|---|---|---|---|---|
| load, s | 52 | 53 | 59 | 73 | 100 |
| BFS | 0.40 | 0.43 | 0.50 | 0.69 | 1.45 |
| components | 0.98 | 0.63 | 0.83 | 0.98 | 1.40 |
| all core numbers | 8.9 | 9.0 | 10.4 | 14.4 | 25.8 |
| PageRank | 10.5 | 9.6 | 9.9 | 11.4 | 14.1 |
| betweenness | 1.3 | 1.3 | 1.6 | 2.1 | 4.0 |
| **the batch, s** | **22.1** | **21.0** | **23.3** | **29.6** | **46.8** |
| the batch again, verified, s | 16.5 | | | | 47.2 |
| sent, GB | 12.2 | 32.1 | 38.9 | 47.2 | 64.2 |
| under `--mirroring full` | 15.6 | 38.2 | 44.9 | 52.8 | 71.0 |
| graph, state and buffers, GB | 12.2 | 12.8 | 13.5 | 15.7 | 16.9 |
| under `full` | 12.9 | 14.0 | 15.1 | 17.7 | 20.3 |
| summed peak RSS, GiB | 16.0 | 19.3 | 22.7 | 30.8 | 49.3 |
| under `full` | 15.9 | 20.2 | 24.3 | 30.9 | 48.2 |

The `full` runs were not timed. The two largest shared the host with each other, and were not verified. The other three ran at 57d4b43, each
on a machine of 8 cores, and were verified. Partial mirroring saves a tenth to a fifth of the bytes here, and almost none of the resident peak. That sum counts the program's own pages once for each process. Above 64 nodes most bytes take
two hops, and are counted twice.

At 1,000 nodes an empty superstep takes 5.2 ms, and one with 20 bytes from every node to every other 31 ms
(`cargo run --release -p phantom-transport --example supersteps -- 1000 auto 20 999 20`). The batch took 236 s before light
supersteps went [through hubs](routing.md), core numbers fell from 1,065 supersteps to 174, and communities were placed together.

### Real machines

Virtual machines with 4 AMD EPYC cores and 16 GiB, on shared hosts. They are joined by user-space tunnels, which have a round
trip of about 2 ms, carry about 200 MB/s, and take about 7 core-seconds for each GB. The machines' speeds differ by 1.6×, and up to 38% of
one's time was stolen. TLS was off.

```sh
phantom coordinator --dir D --credentials C --bind 0.0.0.0 --tls off          # on a machine of its own
phantom node --dir D --credentials C --bind 0.0.0.0 --tls off --join HEAD:7401
phantom load g --model payments --edges 1e9
phantom submit g five.jsonl --wait
```

At fa175fc, with a node on each machine. The clusters of 8, 16 and 32 ran at the same time. The last batch at each size was verified by
the reference, as was that on five machines below.

| machines | load, s | five, s: median (range of 3) | efficiency | GB sent a node | summed peak RSS, GB | five at 67e4d9c, not verified |
|---|---|---|---|---|---|---|
| 8 | 63 | 20.1 (18.0–20.3) | 1 | 0.91 | 16.4 | 20.7 (19.7–23.9) |
| 16 | 47 | 15.6 (14.0–16.2) | 0.64 | 0.60 | 16.5 | 12.5 (12.1–12.7) |
| 32 | 31 | 12.0 (11.9–12.3) | 0.42 | 0.38 | 18.1 | 9.2 (8.6–9.4) |
| 64 | 20 | 9.7 (9.4–10.9) | 0.26 | 0.23 | 22.1 | 11.6 (10.0–11.8) |

The last column is from the same 64 machines, 40 minutes earlier, and there 64 were *slower* than 32. That build took 348 supersteps
where the later takes about 230, yet was faster at 16 and 32, so the hosts' other work matters as much as a doubling does.

What stops the gain is waiting at barriers, not bytes. From 8 machines to 64, a node's compute in PageRank falls from 5.5 to 1.1 s and
in core numbers from 7.5 to 2.0 s, and under 0.1 s of transfer spills past it. But the wait for the last node *rises*, from 1.5 to 2.1 s and
from 2.6 to 4.7 s. Other trees and routes [made no difference](routing.md) then. Barriers have since become
[quicker](thin-supersteps.md).

The whole night at 1e9 edges has more work to hide that behind. It took 145 s on 8 machines and 82 s on 16 (at 280ab63, on busier
hosts), and 55 s on 64. Those answers were not verified.

Sharing passes gains more here than on one host. The standard night's batch (1e8 edges) took 11.7–13.3 s on 8 machines, and 48.5–66.9 s with
`--no-sharing`: 3.3× with the load (3646b22, three alternating runs). Those answers were not verified.

Five machines are the target's density, 1.9e8 edges a node. There (3646b22) PageRank does **97 million edges a second a core**, five
takes 23 s, and peak memory is **18 bytes an edge**.

### The night on 1,000 nodes

64 such machines with 15 or 16 nodes each (`--threads 1 --memory 900MiB`), the default timeout of 8 s, and a coordinator with a
one-member etcd on another. The graph has `--edges 5e9 --pad-bytes 1024`: 250,000,000 vertices, 4,787,669,639 edges, and 286 GB a
copy. The jobs are those of `phantom generate --model payments --edges 5e9 --jobs-only`. The build is 67e4d9c, with
`--routing combining` added and unused. 133 s into the batch, with 145 jobs done, a machine was destroyed with its 16 nodes and its disk.

| | |
|---|---|
| load, to two copies | 191 s |
| the batch | 200 of 200 done in 344 s: 21 passes, 1,840 supersteps |
| **jobs an hour, load included** | **1,345** |
| sent | 2.8 TB, about half of it inside machines |
| peak RSS | 370 GB summed, 380 MB on the largest node. The layout is 44 GB |
| recovery | noticed after 7 s, and running again after 15 s. Of 26 interrupted jobs, 17 resumed from checkpoints. Two copies of everything after 53 s |
| false evictions | none |
| coordinator | 5% of a core in the load, 6–21% in the batch, at most 29% in recovery; 84 MiB |
| etcd | 1–3% of a core throughout; 35 MiB |

An earlier build (a794a41) lost a machine with 83 of its 1,000 nodes. The coordinator then took 20% of a core, and etcd 2%.

The graph is beyond the reference's reach, so the results were downloaded after the loss and checked [in two ways](reference.md):

| check | jobs | found right |
|---|---|---|
| `phantom verify --conditions`, a proof | 90 searches, 28 components | all |
| the same, as core conditions on one vertex in 251, which is not a proof | 26 cores | all |
| `phantom verify --subgraph`, the reference on what a filter keeps | 9 PageRanks, 2 betweenness, and 4 of the cores | all |
| none: the subgraph was too large | 31 PageRanks, 14 betweenness | |

Merging values at relays took PageRank from 27 to 17 s at 500 Mbit/s, but gained nothing on these machines uncapped and lost
on one host, so it was removed (6c6b7c1; [journal](combining.md)).

### A cost model

    seconds = (W × billions of edges + 7 × GB that leave machines) / cores + 5.5 ms × log₂ nodes × supersteps

The 7 core-seconds come from a profile. The 5.5 ms, and *W* = 464 core-seconds for five, are fitted to five on 8 and 64 machines.
*W* = 3,190 for the night is fitted to the night on 8. Bytes and supersteps are each run's own. Against the other runs:

| run | predicted, s | measured, s |
|---|---|---|
| five, 5 machines | 28 | 23 |
| five, 16 machines | 13.4 | 15.6 |
| five, 32 machines | 10.6 | 12.0 |
| the night at 1e9 edges, 16 machines | 94 | 82 |
| the night at 1e9 edges, 64 machines | 63 | 55 |
| the night at 1e8 edges, 8 machines | 32 | 13 |
| the night at 5e9 edges, 1,000 nodes, with a machine lost | 201 | 344 |

It is within a quarter at 1e9 edges. It overstates a small night, whose passes hide each other's barriers. It understates the largest
1.7-fold, having no term for recovery, or for sixteen nodes that take turns on four cores.

#### Projection, not measurement

The target is 3e9 vertices with 1 KB each, 6e10 edges and 200 jobs, on machines of 256 GB. Assume 32 cores and one node on each.
With so many cores the wire is the limit, so bytes are charged to it instead. The night sends 127 bytes an edge up to 16 nodes, as
measured, and at 300 the 1,000-node night's 560. A load sends the 3.4 TB snapshot twice. The last column is multiplied by that 1.7.

| machines | network | load | compute and barriers | transfer | the night |
|---|---|---|---|---|---|
| 300 | 200 MB/s, as measured | 2 min | 2 min | 9 min | **about 25 min** |
| 300 | 1 GB/s | 1 min | 2 min | 2 min | about 8 min |
| 15 | 200 MB/s | 38 min | 7 min | 42 min | about 2.5 h |
| 8, with two nodes each | 200 MB/s | 71 min | 13 min | 79 min | **about 4.6 h** |

So by time about **8 machines** would finish in six hours. But the night used 50 bytes an edge when memory was plentiful, which is
**15 machines**. On fewer, passes would be narrower, at a cost that was not measured. A node also numbers at most 2³¹ vertices and mirrors
([limits](../docs/limits.md#the-size-of-a-graph)). All this extrapolates 12-fold in edges, and 5-fold in machines.
