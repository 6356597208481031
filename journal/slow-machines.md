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

## The rules in full

How long a node takes over a superstep says little: it may hold a hub, or be waiting for another. So heartbeats only
raise a suspicion, and the verdict comes from measuring what the resource can do.

| | suspected when | measured by | slow under |
|---|---|---|---|
| processor | its affinity or quota leaves it few cores, or a timer is late | its usable cores, times the share of 0.3 s in which it was not stopped, or of up to 3 s after a stall as long. Time in a run queue does not count against it | 30% of the median |
| link | it has carried 16 MiB at a low rate | filling it for up to 0.2 s each way once the handshakes are over, with up to four other machines, and counting all of the node's bytes | 20% of the median, and 150 MB/s |
| disk | writers wait for it a quarter of the time, and little is synced | up to eight synced writes of 2 MiB. All that the node had queued counts in its favour, and waiting for a thread or a core does not count against it | 20% of the median, and 50 MB/s |

A measurement of the processor is waited for up to 20 s, so a machine that is stopped for seconds at a time is found too.
A link that carries nothing but heartbeats while it is measured gets no verdict, since it may be cut.

A suspect is first *screened*, which ends as soon as it shows enough speed. One that does not is *compared*: it is
measured in full, at the same moment as a majority of other nodes. Three low comparisons in a row make it slow, or six if
all nodes share one host. A good comparison of a processor cancels only one low one. So when every machine slows down, none is blamed. An idle cluster measures nothing, but a
batch whose jobs times its snapshot's edges reach 10⁹ has every link and disk compared as it is submitted. A leader's first comparison
of links is made twice, because one slow link can hold up the measurement of all the others.

A node that is found well is not suspected for 2 s, or 5 s on one host. A processor earns that only with three good measurements in a row.

The nodes of one machine share its link, so all are slow when one of them finds that it is, unless that one's processor is slow too. A slow disk or processor has the machine's other nodes measured at once.

A slow node's passes are asked to save when it turns slow, or as soon as more is unsaved than 5 s and than their layouts take.
