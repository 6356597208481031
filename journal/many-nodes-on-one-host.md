# 300 and 1,000 nodes on one host

**Aim.** Ten jobs at 1e8 edges should take at most four times as long on 1,000 nodes as on 32. **It was missed by far.**

`python3 -m benchmarks.many_nodes 32 1000` at 89b16733, with racks of 20. The host has 32 cores and was also compiling and testing, and the nodes ran at a lower priority than some of that.
One run each. All answers were checked, and were right.

| nodes | the load, s | its core-seconds | ten jobs, s | their core-seconds | nodes evicted |
|---|---|---|---|---|---|
| 32 | 4.5 | 76 | 2.1 | 36 | 0 |
| 1,000 | 44.1 | 863 | 141 | 1,680 | 190 |

That is 67 times as long. An earlier run of 2c3c7b0a, on a busier host, was worse. It had 750 evictions, and was stopped after eight minutes of its batch with no job done.

## Why sound nodes were evicted

Our first guess was that the host starved them. But in the batch's first 20 s, a profile of 40 nodes had 2% of its samples on the threads that drive passes, and the rest on those that serve sockets,
mostly in the kernel. Just after the evictions a third of the host was idle, and the coordinator was its busiest process. Its log had 361 changes of voters in those 20 s.

A thousand nodes share one disk, so about half wrote the batch's stamp down late and lost their votes. They regained them one by one. With the embedded store each change forgot all votes, so the stamp was not acknowledged,
and was sent to every node again. That makes up to 361,000 orders, and as many answers, each of which had the votes sorted.

The votes are now kept. In a test of the coordinator with 60 nodes, 2,400 repeated stamps became none. **The run on 1,000 nodes was not repeated,** and the coordinator was not profiled, so it is not shown
that this was the only cause. Nor would it meet the aim: once all nodes were back, the passes alone took about 70 s, which is 0.8 s for each superstep of betweenness. [Routing](routing.md#light-supersteps-among-a-thousand-nodes)
has what was tried against that before. Nothing more was tried here.

**Open.** In the run of 2c3c7b0a, 197 evicted nodes had not joined again after three and a half minutes, although their processes lived. We did not find why. Stopping the coordinator for 50 s beside 1,000 idle nodes
did not repeat it, and neither did stopping it and a third of 100 busy nodes for 42 s: all were back within 8 s.

## Losing a rack of 20 from 300

`python3 -m benchmarks.lose_rack --nodes 300 --racks 15 --jobs 20` at 89b16733, with 1e7 edges. All nodes shared four cores of the busy host. One run.

The rack was killed when 6 jobs had ended, and 1,639 parts were then short of a copy. **Two copies of everything were back after 29.6 s,** beside the batch, whose last job ended after 64 s.
No other node was evicted, and all 20 answers were right. No rack was lost from 1,000 nodes.
