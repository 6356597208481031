# Adding machines

**Does the night's time fall as machines are added, when they have as much memory for each edge as the users' have, and does `estimate` foresee it?** The users' cluster has 1,280 bytes of memory for each edge,
and every run so far had 70 to 270. One host cannot say: its nodes share the same cores, so more of them only add work.

We hold a lifted graph of 4e8 edges fixed, on 4 to 64 machines of 2 cores and 8 GiB. That is 86 to 1,370 bytes an edge. The smaller clusters run side by side on 32 machines.

## The curve

The build was 3bf79c57, and the machines cost 12 core-hours. Plain TCP gave a barriered all-to-all 87 to 118 MB/s a machine, and the hosts stole 8 to 10% of the time. **All 1,200 answers were right.**
The three members of etcd and the two coordinators shared the nodes' machines, which weighs most on the smallest cluster.

| machines | the load, s | the batch, s | the night, s | groups | the nodes' core-seconds | busy | GB sent | summed peak, GB |
|---|---|---|---|---|---|---|---|---|
| 4 | 72, 67 | 186, 183 | 258, 250 | 1 | 1,240, 1,250 | 60%, 63% | 21, 22 | 17 |
| 8 | 34 | 111 | 145 | 1 | 1,230 | 53% | 28 | 26 |
| 16 | 29, 30 | 87, 76 | 116, 106 | 3 | 1,500, 1,510 | 40%, 44% | 32, 35 | 35, 37 |
| 32 | 22 | 58 | 80 | 4 | 1,810 | 35% | 44 | 47 |

A second night on eight machines ended its jobs within 161 s, but we gave the machines back before its check. We kept the time meant for 64 machines for [the thousand nodes](thousand-nodes.md), so the largest cluster had 690 bytes of memory an edge.

**The three doublings gained 1.75, 1.31 and 1.39 times.** `estimate` had [foreseen all six nights](how-many-machines.md#a-prediction) within its range, though it was too hopeful.

## Where the time went on 32

**The limit** is about 8 s for the processors, at the plain programs' 1.25 µs an edge on the 58 cores that were not stolen. It is 14 s for the links, with the 44 GB that this night sent. So the night took six times the limit.

| phase | half, s | 90%, s | last, s | working | no room to send | data on its way | waiting for others | tail: slower machine | tail: more work | tail: slower link |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| load: reading | 3.5 | 3.8 | 4.5 | 84% | 0% | 9% | 7% | 62% | 37% | 1% |
| load: registering | 0.9 | 1.3 | 1.9 | 56% | 0% | 14% | 29% | 77% | 21% | 2% |
| load: ranking | 0.0 | 0.0 | 0.1 | 36% | 0% | 8% | 56% | 28% | 26% | 47% |
| load: placement | 2.7 | 4.6 | 7.7 | 50% | 0% | 15% | 34% | 50% | 27% | 23% |
| load: edges to their blocks | 1.2 | 1.5 | 2.5 | 76% | 0% | 3% | 21% | 41% | 10% | 49% |
| load: packing | 0.5 | 0.9 | 1.2 | 60% | 0% | 3% | 38% | 58% | 36% | 7% |
| load: storing | 0.7 | 1.0 | 1.1 | 71% | 0% | 0% | 29% | 12% | 88% | 0% |
| batch: passes' inputs | 34.4 | 44.8 | 44.8 | 80% | 0% | 0% | 20% | 0% | 0% | 0% |
| batch: pagerank | 59.3 | 152.0 | 152.0 | 48% | 2% | 1% | 50% | 0% | 0% | 0% |
| batch: betweenness | 35.4 | 112.9 | 112.9 | 42% | 0% | 2% | 56% | 0% | 0% | 0% |
| batch: kcore | 15.1 | 44.2 | 44.2 | 42% | 2% | 3% | 53% | 0% | 0% | 0% |
| batch: bfs | 7.9 | 28.0 | 28.0 | 38% | 2% | 1% | 59% | 0% | 0% | 0% |
| batch: cc | 5.4 | 22.9 | 22.9 | 37% | 0% | 1% | 62% | 0% | 0% | 0% |

| all cores in | s | core-s | GB sent | GB written | computing | the kernel, for the node | interrupts and other programs | the check | idle, on disk | stolen | idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| load: reading | 5 | 163 | 4 | 7 | 32% | 19% | 13% | 0% | 0% | 9% | 28% |
| load: registering | 2 | 64 | 1 | 0 | 27% | 6% | 9% | 0% | 0% | 10% | 48% |
| load: ranking | 0 | 16 | 1 | 0 | 21% | 5% | 10% | 0% | 0% | 11% | 54% |
| load: placement | 8 | 124 | 5 | 0 | 17% | 4% | 10% | 0% | 0% | 10% | 59% |
| load: edges to their blocks | 3 | 57 | 3 | 0 | 22% | 7% | 14% | 0% | 0% | 11% | 46% |
| load: packing | 1 | 59 | 2 | 2 | 22% | 12% | 11% | 0% | 0% | 9% | 46% |
| load: storing | 1 | 64 | 2 | 3 | 27% | 15% | 8% | 0% | 0% | 10% | 40% |
| the load | 22 | 442 | 14 | 11 | 21% | 9% | 10% | 0% | 0% | 10% | 49% |
| the batch | 58 | 1,377 | 31 | 7 | 28% | 8% | 11% | 0% | 0% | 9% | 45% |

In a group of eight the 90% mark is the last node, so the batch's tail is not shared out. Its passes ran side by side, so their rows add up to more than its length.

**What stands in the way.** Forming the groups took 6 to 13 of the batch's 58 s. After that the nodes waited for each other for over half of each pass: a group had three passes on two cores a machine, and its members took them in different orders.
That last cause is our reading, and was not measured. The last pass was that of the core numbers, with 231 supersteps in 52 s.
