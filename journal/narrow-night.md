# The narrow night

**Problem.** [No night has ended at the real size](real-size.md), where links were full and some machine was always slow. `python3 -m benchmarks.narrow_night` brings both to one host: 48 nodes with TLS and etcd,
a lifted graph of 1e7 edges, capped links, another machine slow every 5 s, and one killed amid the jobs. It checks every row of every result.

Each figure is one run on four cores of an overloaded host. 2c3c7b0a is a release build and the others are debug builds.

| links | 2c3c7b0a | 6d508b1b | with the mends below |
|---|---|---|---|
| 4 Mbit/s | The load started 112 times. The night ended after 2,380 s, verified | | 5 starts. It ended after 376 s, verified |
| 2 Mbit/s | Loaded after about 240 s. Stopped after 1,000 s, with 72 jobs done | | Loaded as soon. Stopped then too, with 175 done |
| 1 Mbit/s | 73 starts, and not loaded when it was stopped after 604 s | 60 starts, and not loaded after about 470 s | 4 starts, and loaded after about 500 s. Stopped after 1,541 s, with one job done |

So no setting has yet been run to its end at which 2c3c7b0a fails and the present build passes.

## What it showed

- [Congested links restarted work](bugs/congested-links-restart-work.md), for six reasons.
- [A link speed of zero crashed the leader](bugs/zero-link-speed-crashes-leader.md).
- [Wandering slowness kept groups from storing and reading](bugs/wandering-slowness-restarts-storing.md).

## What is left

On these links the scheduler still divides the ring into groups of one node, each of which fetches the whole snapshot. It probably plans with a speed that is far too high, since no link is measured while the cluster is strained.
At 1 Mbit/s the holders' links were then so full that probes failed too, and sound nodes sat out as if they were cut off. Jobs began about ten minutes after the load's end. The mend to try is to plan with the speed that the load has just seen.

## Other deadlines

Every deadline between nodes, to S3 and in the clients was read for whether it counts more than silence. These still do, and work ends all the same.

| deadline | when it passes |
|---|---|
| A node keeps a load's saved work for 120 s of the next term | The files are read again |
| Passes have 60 s to save before they move to nodes that have joined | They go on where they are |
| A handshake has 120 s in all | It is begun again |

The dashboard gives a lookup or a download 120 s in all, and then shows an error.
