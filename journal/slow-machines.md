# Finding a machine that limps

**Problem.** On 16 machines, one link capped at 200 Mbit/s made a batch nine times as long, and `status` said that all was
well. A batch may last only half a minute, so a slow machine must be found in seconds. But shunning a healthy one stops
its group's passes, so it must almost never be found wrongly. [The document](../docs/slow-machines.md) has the rules.

## Signals

Only the last two were built. The others were rejected by reasoning, not by measurement.

| signal | verdict |
|---|---|
| Who reaches the barrier last | Blames a hub's node. A group of one has no barrier, and a shunned node could never show that it has recovered |
| A pass's time against its forecast | Names a group and not a machine, and only after the damage |
| CPU time over runnable time | A node's own overlapping passes lower it, and a stopped process is not runnable at all |
| TCP's delivery rate | Both ends of a connection see it, it is limited by credits as often as by the link, and the simulation has none |
| Probing everything all the time | Costs most where it is needed least: in a large idle cluster |
| Counters in the heartbeat: cores, late timers, bytes, time waited for the disk | Free, but a link at 25 MB/s may be full or nearly idle. **They raise a suspicion** |
| Measuring the suspect beside some peers, at the same moment | **It gives the verdict** |

A probe competes with the node's own work, which is the load that must not be held against it. So each returns two bounds. The
link counts all of the node's bytes and not only the probe's, the disk is credited with its whole queue, and time in a run
queue is subtracted. A node is judged by its upper bound against its peers' lower ones. On a busy cluster the two often differed tenfold.

## Measured

`python3 -m benchmarks.slow_machine --binary target/release/phantom --edges E none link disk core stopped`: six nodes of four
threads in network namespaces, with links of 3,200 Mbit/s. The ailment begins 2 s into the night. The slow disk is a library that delays
syncs. The host has 32 cores and was shared, so the batches' own times mean nothing and are left out. One run each.

| seconds until `status` names it | link at 200 Mbit/s | disk at 10 MB/s | one core of four | stopped 90 ms in 100 | none |
|---|---|---|---|---|---|
| one group, 6e7 edges, load average about 40 | 3.3 | 2.1 | | | nobody named |
| six groups of one, 4e7 edges, load average 120 to 200 | 16.1, 8.8 | 5.1 | 2.4 | 2.5 | nobody named, twice |

Groups of one hardly use their links, and a link is suspected only after 16 MiB. In the run of 8.8 s the verdict came 1.4 s after the
first screening. Every node was taken back.

A thousand idle nodes used 0.39 cores and their leader 0.08, against 0.13 and 0.04 at 32c87b2. That includes all other changes since;
the part of this one is two more timers a second on each node.

## What went wrong, or nearly

- **Single readings lie.** At a load average of 170, healthy links read 15 MB/s once and 0.3 MB/s once, perhaps because all
  partners were starved just then. None read low twice in a row. Hence three in a row, and six on one host.
- **A link of "0.0 MB/s".** Padding that had not been acknowledged was not counted at all, and on a full link that can be all of it.
  Half of it now counts.
- **Periodic stops can hide.** A heartbeat's timer starts just after the process was let run, so with a period of 100 ms it would end
  in the same phase, on time. The samples between heartbeats are therefore irregular. This was foreseen, not observed.
- **Copies stay.** Leaving the ring would have made repair copy all of the machine's shards, when the others are already short of one.

## Not built

Other programs that compete for the processor are not noticed. Spinning on every thread and reading the process's CPU time would
show them, but on one host it cannot be told from the cluster's own nodes. A node with only a slow disk could go on computing.
