# The night on 300 and on 1,000 nodes

## The questions

One host cannot answer these, since its nodes share one kernel and its scheduler uses only 32 of them.

1. Does [the shared connection](one-connection.md) by itself end the collapse of a first filtered batch on 300 nodes across machines? What stops next on 1,000?
2. With the other parts of that design, how long is the longest time without a superstep through a rack's loss, a lost leader and a cut rack?
3. Do 1,000 nodes give 200 right answers with one machine lost, at 1e9 edges and at 5e9?

The smallest cluster that compares with the earlier runs is 152 machines of 2 cores.

## The method

`benchmarks/machines.py large` ran on shared virtual machines of 2 cores and 8 GiB, with TLS, etcd, ten racks and 1 KB a vertex. The machines talk through tunnels, and their speeds differ:
a few were always named as slow. Each line below is one run, so a difference of a tenth means nothing.

- 300 nodes: `--edges 1e9 --vertex-count 5e7 --pad-bytes 1024 --nodes 300 --threads 1 --memory 2500MiB --racks 10 --slices 2 --check-last`
- 1,000 nodes: the same with `--nodes 1000 --memory 700MiB --lose-after 60`
- 5e9 edges: the same with `--edges 5e9 --vertex-count 2.5e8 --memory 900MiB`

The longest time without a superstep is the longest gap among the seconds in which any node logged the end of one.

## The runs

| | build | nodes | edges | faults | load, and what followed | answers |
|---|---|---|---|---|---|---|
| 1 | the shared connection alone | 300 | 1e9 | none | 38 s, 78 s | 200 right |
| 2 | the same | 1,000 | 1e9 | none | 51 s | **10 jobs ended in 220 s** |
| 3 | with relays, paced pings, and a busy node no longer called cut off | 1,000 | 1e9 | none | | **the leader collapsed** |
| 4 | the same | 300 | 1e9 | a rack and the leader killed | 33 s, 108 s | 184 right, and 16 done but not checked |
| 5 | with a leader that takes its events in batches | 1,000 | 1e9 | one machine lost | 72 s, 194 s | 200 right |
| 6 | bba7edbf | 1,000 | 5e9 | one machine lost | 256 s, 699 s | 200 right, with 2.1e10 rows |
| 7 | bba7edbf | 300 | 1e9 | a rack cut off for 40 s, another killed, and then the leader | 53 s, 94 s | 200 right |
| 8 | bba7edbf | 300 | 1e9 | none | 54 s, 72 s | 200 right |

## 1. The shared connection is enough on 300 nodes, and not on 1,000

Run 1 began no epoch, and took 116 s where d6836233 took 231. Run 8 began none until its last pass had ended. It shunned one machine, whose link carried 25 MB/s against 151,
and moved two passes to other groups, so nine jobs went on from checkpoints.

On 1,000 nodes two more things stopped the night, one after the other.

- **Run 2: [every node still called every other](bugs/every-node-dials-every-other.md).** There were a million pulls, and every connection was kept alive. A tenth of the machines were swamped by 12,000 tiny packets a second, and the leader sent 6.4 GB of routes.
- **Run 3: the leader's one thread.** The columns got through. The leader then stood for 15 s and for 35 s, and counted 903 nodes as failed. Its standby did the same.

In run 5, 49% of the leader's time went to checking that no result was lost. That check was made cheaper before run 6, but the leader was not profiled again.

## 2. The longest time without a superstep is 14 s

It was about 230 s, and the aim is 45. No one run had all three faults while jobs were open, since the night is now shorter than the plan of faults.

| fault | run | longest gap of the whole night |
|---|---|---|
| a rack of 32 nodes killed, and the leader killed | 4 | 14 s |
| a rack of 30 nodes cut off for 40 s as the passes began, and a rack killed with four jobs open | 7 | 13 s, which was in the load. After the cut, 4 s |

The measure is kind to a cluster that works in groups, since one sound group ends supersteps while another waits. But run 7 took only 22 s longer after its load than run 8.
Its cut nodes had all joined again within 2 s of the cut's end. Its leader was killed after the last job, and the standby led 5 s later.
In run 4 the cut came after the jobs, and hit machines that were checking answers. That is why 16 were not checked.

## 3. A thousand nodes end the night, at both sizes

| | run 5 | run 6 |
|---|---|---|
| the nodes' core-seconds | 20,577 | 71,631 |
| busy | 25% | 25% |
| groups, passes | 18, 40 | 5, 17 |
| the lost machine was noticed after | 9 s | 3 s |
| nodes counted as failed, all on that machine | 7 | 7 |
| jobs restarted, and from a checkpoint | 13, 10 | 40, 2 |
| peak memory, summed | 421 GB | 635 GB |

**Run 6 had one more fault that nobody planned.** One machine's disk wrote 14 MB/s, its cores were full, and about 990 probes of it failed. Its six nodes were left out as cut off, and
came back only after 250 s. That misses the aim that no live node is out for more than a minute, unless that machine counts as overloaded throughout.

## Where the time goes

- On 300 nodes the cores are a fifth busy, and the load is 54 s of 126. It was 33 and 38 s in runs 4 and 1. We did not find out whether the build or the machines made that difference.
- On 1,000 nodes the groups' layouts take 35 to 70 s, and the first columns about 50 s. At 5e9 edges the median job waited 303 s after the load.
- The leader sends about 2 GB during the load, and one answer of `jobs` has 2.4 MB.
