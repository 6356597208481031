# A thousand nodes on a network that drops packets

Everything here passed on loopback and in simulation, and failed on real machines: 8 to 12 virtual machines of
8 cores, joined by tunnels with a 2,000-packet queue and a 60 KB MTU, with 84 to 125 nodes on each.

## A load that never ended

The first load of 1e9 edges on 1,000 nodes (7941fc9) started 17 times in under four minutes. Most attempts
ended because some link was "silent for 8s" or a handshake timed out, though no process had died. A machine's
interface had dropped 5% of its packets, and TCP counted 48,000 timeouts. A few losses in a row are 8 s of
back-off, and an exchange breaks with the unluckiest of its 60,000 links. With 30 s it loaded in 61 s.

- An exchange's patience now grows with its members, and a link that is being dialled has no deadline of its own.
  Dead nodes are still found quickly, by the coordinator's heartbeats.
- Each attempt also cost the coordinator 3 s of CPU, to encode the generator's list of splits for every
  node. It now sends the generator's few parameters. Of a plan of files, a node gets only its own splits.

## Idle cores

That cluster then ran five algorithms with the sampled machine 70% idle. The guess was TCP's 200 ms least
retransmission timeout: a superstep begins with thousands of one-packet writes, and only a timer can notice that
one was lost. A copy of the `supersteps` example, altered to span 8 machines, gave these milliseconds a superstep,
from one run each:

| 1,000 nodes | empty | 20 B to all | 1 MB a node | 4 MB a node |
|---|---|---|---|---|
| as it was | 14 | 680 | 1,465 | 5,990 |
| least timeout 20 ms, most 1 s | 13 | 436 | 1,442 | 3,338 |
| least timeout 8 ms | 14 | 418 | 1,404 | 3,135 |
| 20 ms, and windows of 32 KiB | 12 | 477 | 1,801 | 2,807 |

| 128 nodes, timeout 20 ms | empty | 20 B to all | 1 MB a node | 16 MB a node |
|---|---|---|---|---|
| square grid | 5 | 15 | 66 | 1,074 |
| a row for each machine | 7 | 18 | 69 | 833 |
| that, and windows of 64 KiB | 7 | 18 | 66 | 685 |

Kept: the 20 ms, a row for each machine, and 64 KiB windows in a grid. The last is for grids only, because among
8 nodes even 256 KiB slowed dense traffic from 580 to 780 ms. The guess was only partly right: the machines
stayed two thirds idle in light supersteps, probably behind the tunnel's single process.

## Slow is not silent

With 1 KB a vertex the load again restarted, every 33 s. Connections that were copying shards retransmitted a
quarter of their bytes. The first suspect was BBR, but CUBIC restarted just as often. The fault was ours: a caller
counted the time for its request to *drain* as the server's silence, since a server sent signs of life only once
it had the whole request. It now sends them from the first byte, and either end gives up only when no byte at
all has come. The next load (a794a41, before it was rebased) took 52 s, at the first attempt.

## Windows belong to the machine

Those 64 KiB applied only to grids. So 32 nodes on two machines, which route directly, had windows of 512 KiB on each of
256 pairs: 128 MiB each way into that queue. At 6812ba5 a load of 1e8 edges with 1 KB a vertex started 25 times in under
four minutes and never ended. Connections were down to one packet at a time, with a megabyte queued ahead of each probe.

Now the nodes of a machine share 16 MiB among their hops to other machines, with 64 KiB as the least (190e289). The same
load took 30 s, at the first attempt and the default timeout. With one node a machine, or one machine, the pool is the
tighter limit, as before.

## A starved host

On a host whose load average was 1,500 from other work, and then with the cluster's own priority lowered,
1,000 nodes were evicted by the hundred at the 8 s timeout. On a host of their own, none was. Timeouts now stretch while many nodes are
late ([recovery](../docs/recovery.md)). With that, the [night on 64 machines](earlier-scaling.md) had no false eviction at 8 s. A starved
host was not tried again with 1,000 nodes.
