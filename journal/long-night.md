# The long night, and its slow variant

## The problem

On 16 real machines a healthy night of 6e9 edges took 619 s, where each machine ran its sixteenth alone in 104. The batch
suspended its own passes and ran them in slivers, and the cores were 47% busy. No benchmark on one host had shown any of it,
since they all end in ten seconds, in ample memory, over a loopback that costs nothing.

## What was built

`benchmarks/long_night` runs `lifted` at 1e9 edges with 128 bytes of padding, on 16 nodes of 2 threads and 4 GiB, with TLS. The batch
is submitted during the load. `verify-lifted` then checks every row, which the plain reference behind `phantom bench` cannot do at this
size in useful time. It starts its processes by hand and measures from outside, so it runs any build.

`--slow` gives each node what two cores of the real machines had: 75 MB/s each way, 75 MB/s of disk, and round trips of 2 ms.

| for | option | why or why not |
|---|---|---|
| the round trip | `netem` | The kernel of the test hosts lacks it |
| | a hook in `Network` | It would not exist in the build that is compared against |
| | a TCP proxy for each node | Nodes tell each other their addresses, and a proxy's buffers hide a full link from the sender |
| | **TUN devices and a small switch** (`testing/links`) | Any build, and real TCP. With packets of 60 kB, the host used about 750 core-seconds more than Phantom's own 6,200 |
| the disk | the `blkio` controller | Version 1 does not throttle writeback by process, and it changes the host outside the namespaces |
| | **a preloaded library** (`benchmarks/slow_disk.py`) | A sync waits until the disk would have written all that came before. It sees only `pwrite` and `fdatasync`, so **a change to other calls must be added there**, or it will look like a gain |

The switch runs at real-time priority. Otherwise its packets would be late by as long as it waits for one of the busy cores.

## 4da87425 on it

Three runs each, in turn, on a quiet machine of 32 AMD EPYC cores. These answers were not checked.

| | `--slow` | `--by-user --searches` |
|---|---|---|
| seconds | 282, 266, 253 | 179, 196, 177 |
| of which the load | 116, 108, 108 | 72, 79, 74 |
| core-seconds | 6,692, 6,243, 5,912 | 4,777, 5,457, 4,858 |
| busy | 74%, 73%, 73% | 83%, 87%, 86% |
| sent, GB | 144, 147, 136 | 124, 134, 135 |
| written, GB | 88, 98, 79 | 67, 76, 83 |
| passes that ended | 27, 22, 19 | 13, 29, 30, without the searches |
| suspensions | 4, 10, 6 | 1, 3, 2 |
| jobs that were stopped and resumed | 27, 29, 25 | 21, 11, 21 |
| the largest node's peak, of 4.3 GB | 3.1, 3.0, 3.2 | 2.7, 2.5, 2.6 |
| the slowest of about 125 searches, s | | 8.1, 28.6, 2.4 |

So the slow variant has the tenth's faults: a batch that suspends itself, twice the passes that it needs, a quarter of the memory
idle, and a load that is two fifths of the night. **It understates the waiting.** It is 73% busy where the real machines were 47%. A guess at
why: two threads a node leave one thread's serial stretches half hidden, where eight leave them bare, and a node that waits lends
its cores to the others. It also costs a quarter more core-seconds than the plain night, part of which is the kernel's work for the devices.

## Its roofline

Worked out from earlier measurements, and not measured here. At 16 nodes a lifted graph has 0.077 message slots an edge, and a night sends
825 bytes and spends 9.5 µs for each. One node spends 1.15 µs an edge on its night, which is 1.9 times what plain prototypes need.

| resource | the least | on this cluster |
|---|---|---|
| cores, with today's kernels and slots | 1,150 + 730 core-seconds | 59 s |
| cores, with the prototypes' kernels, and a second for each GB that is sent | 600 + 90 | 22 s |
| links, in the slow variant | 64 GB of work messages, and about 27 for the load: each row once, its block to the other end, and second copies | 76 s at 1.2 GB/s, before the outputs' second copies |
| disks, in the slow variant | two copies of the snapshot and the outputs, at most the 67 GB of the best run | at most 56 s |

The plain night is three times its first line, and the slow one 3.5 times its links. In the slow variant, fewer bytes are worth more than faster kernels.

## After the new scheduler

`--slow`, three runs each in turn on a quiet machine, with every answer checked.

| | 4da87425 | 65b9617f |
|---|---|---|
| seconds | 286, 303, 299 | 245, 253, 245 |
| of which the load | 121, 121, 126 | 101, 120, 100 |
| core-seconds | 6,953, 7,348, 7,247 | 5,640, 5,823, 5,642 |
| of which during the load | 2,633, 2,568, 2,701 | 2,037, 2,486, 2,005 |
| busy | 76% | 72% |
| sent, GB | 141, 143, 146 | 123 |
| of which during the load | 66, 69, 71 | 57, 59, 57 |
| written, GB | 88, 94, 102 | 61 |
| peak memory, GB | 49.8, 42.5, 46.7 | 44.6 |
| passes that ended | 21, 21, 24 | 8 |
| jobs that were stopped and resumed | 27, 28, 19 | 0 |

## After the leaner load, the link threads and the smaller footprints

The plain night, three runs each in turn on a quiet machine, with every answer checked.

| | 4da87425 | 4293b544 | medians | aim |
|---|---|---|---|---|
| seconds | 207, 179, 194 | 163, 161, 170 | 0.84 | 0.5 |
| of which the load | 82, 81, 77 | 47, 45, 47 | 0.58 | |
| core-seconds | 5,780, 4,943, 5,389 | 4,495, 4,444, 4,596 | 0.83 | 0.5 |
| sent, GB | 129, 128, 142 | 106 | 0.82 | 0.6 |
| written, GB | 71, 72, 91 | 61 | 0.85 | |
| peak memory, GB | 39.5, 40.5, 41.0 | 35.3, 35.4, 35.6 | 0.87 | |
| passes that ended | 11, 14, 14 | 6 | | |

All of the gain is before the load's end. What follows took 125, 98 and 117 s before, and 116, 116 and 123 s now.

## After random rounding, smaller betweenness and the planned night

The plain night again, three runs each in turn, with every answer checked.

| | ed4ce26a | 141a13fc | medians |
|---|---|---|---|
| seconds | 176, 239, 171 | 227, 171, 160 | 0.97 |
| of which the load | 54, 69, 50 | 48, 55, 50 | 0.92 |
| core-seconds | 4,775, 6,585, 4,682 | 6,401, 4,886, 4,481 | 1.02 |
| sent, GB | 106 | 90 | 0.84 |
| peak memory, GB | 33.4, 50.7, 35.4 | 44.1, 43.2, 44.0 | 1.24 |

**Over loopback these changes gain no time, and take about a quarter more memory.** Their gain showed only [on real links](the-tenth.md#the-third-question). The two slow runs came one after the other,
and waited longest for the host's processors. The slow variant was not run.
