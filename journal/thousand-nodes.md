# A thousand nodes

**Does the night end rightly on 1,000 nodes that are spread over separate machines, with TLS and one machine lost?** It last ran before release 0.1, and 45 of its answers were never checked.
On one host the scheduler uses only 32 of the nodes, and the graph must be a hundredth of the size. We have 27 core-hours, and the 5e9 edges took 38 then, so we run 1e9 edges, the low end of the brief's range, on 64 machines of 2 cores.

**It did not,** though [a later build does](hundreds-of-machines.md). Two attempts loaded the graph, and neither ended a job. No answer was wrong, since none was given. On one host the same script does end, with every answer right.

## The rehearsal, and a cheaper handshake

`benchmarks/machines.py large --edges 1e7 --pad-bytes 1024 --nodes 1000 --threads 1 --memory 350MiB --slices 1 --check-last --jobs 20 --lose-after 6` ran as 16 pretend machines on one host.
On a crowded host it stood at its first filters with 175,000 connections open, and the hottest function was `ring`'s arithmetic for P-384, which its handshakes choose. The lake's libraries already build `aws-lc`,
whose default is X25519 with ML-KEM. That also withstands a quantum computer, so it does not have the drawback of [the curve that we rejected](link-threads.md#a-wrong-guess).

| | `ring`, e5c19e7e | `aws-lc`, bb559c5b |
|---|---|---|
| 128 nodes and ten jobs on a crowded host, the nodes' core-seconds | 56, 59 | 47, 52 |
| 1,000 nodes on a quiet host of 32 cores, the nodes' core-seconds | 2,998, 3,277, 2,790 | 2,618, 2,252, 2,944 |
| the load, s | 21, 15, 17 | 15, 15, 15 |
| the batch, s | 116, 143, 109 | 113, 93, 129 |
| sound nodes that were counted as failed | 13, 16, 0 | 0, 0, 0 |

All 20 answers were right in each of the six runs, through the loss of 63 nodes. The change saves about a tenth of the processor time, and the time on the clock is within the noise.
**We had guessed that handshakes were most of the wait, and were wrong.** The first job still took over 60 s to end. We should have profiled that before we borrowed machines.

## The first attempt: the leader is swamped

The build was 3bf79c57 with the new handshake, in `--memory 300MiB`, and the machines cost 11 core-hours. Plain TCP gave 132 to 145 MB/s.

The load took 74 s. Then the leader, which shared two cores with 16 nodes and etcd, counted 133 nodes as failed and gave way to its standby. We raised the coordinators' priority by hand. The standby then used most of a core and grew to 1 GB,
while another machine was two thirds idle. We stopped at second 175.

Its profile was nearly all the list of a snapshot's holders. Each node that [reshapes a column](wide-tables.md) asked for that list every second, even while its last question was open, and the leader made it anew for each. Both the list and the askers grow with the ring.

| option | verdict |
|---|---|
| Send the list unasked, when it changes | Not built. It is the right design, but changes the protocol and what a new leader must do |
| Ask only for the holders of the shards in question | Not built. A pull needs them all |
| **Keep an answer for 5 ms a route, never repeat an open question, and let the leader reuse a list for 0.1 ms a route** | Built. Up to 200 shards an answer still lasts a second. A failed pull still asks afresh. A holder whose disk hangs is noticed later in a large ring, by up to that time |

## The second attempt: a million connections

The build was 114269a4, in `--memory 270MiB`, on 23 machines of 4 cores with 43 or 44 nodes each. The coordinators had two small machines of their own. They cost 12 core-hours, and plain TCP gave 96 MB/s.
So two things changed at once, and we do not know what the mend gains alone.

| second | |
|---|---|
| 0 to 145 | The load |
| 145 to 253 | Six passes had started on the whole ring, and none ended. No node was counted as failed, and the leader stayed at 150 MB. One machine had 87,700 connections and no idle time, with 29% stolen |
| 253 on | Nodes reported that they could not reach those of one machine, and then of others. The leader counted 599 failures, and gave way at second 309. We stopped at 330, after three minutes without progress |

**What stands in the way.** A column's first use has every node pull from every other, on a connection of its own. Among 1,000 nodes that is a million connections, and a million calls for each of the night's seven columns, however small the graph is.
Supersteps avoid that by [routing](routing.md) through a grid, and the builds before 0.1, which ran this night in 535 s, reshaped the columns in the load. The pulls need the same grid, or one connection for each pair of machines. Neither is built.
On 300 machines with a node each there would be a tenth as many connections in all, and 600 on a machine. The 128 machines of [the real size](real-size.md#the-fourth-attempt) had 250 each.

## Against full mirroring

This is the comparison that partial mirroring exists for. It ran on one quiet host of 32 cores, at 3bf79c57, without TLS, and at a hundredth of the brief's 5e9 edges, since `full-records` would not fit at much more:

```sh
phantom bench --nodes 1000 --machines 64 --threads 1 --edges 5e7 --pad-bytes 1024 --mix five --groups 1 --mirroring MODE
```

| | `partial` | `full` | `full-records` |
|---|---|---|---|
| copies of remote vertices | 3.9e6, beside 12.9e6 phantoms | 19.8e6 | 19.8e6 |
| the graph, GB | 0.25 | 0.28 | 21.5 |
| peak buffers, GB | 0.89 to 0.90 | 0.93 to 0.96 | 0.96, 0.98 |
| the passes' state, GB | 0.99 | 1.22 | 1.22 |
| all processes' peaks, GB | 53.4 to 53.8 | 54.8 to 55.2 | 84.1, 84.3 |
| work messages, GB | 6.5 | 7.3 | 7.3 |
| all that was sent in the batch, GB | 6.8 | 7.6 | 64.3, 64.8 |
| the batch, s | 19.7, 21.2, 19.5 | 18.6, 19.1, 19.4 | 151, 146, and one that our limit of 200 s ended |

Every run that ended was verified. Against copies of whole records, partial mirroring takes a twentieth of the graph and buffers, and a tenth of the bytes. **Against lean copies it saves only 5% and 10%, and is no quicker.**
With 50,000 edges a node, buffers and barriers outweigh the copies, and the processes themselves take 51 GB. The same runs of 32410fc1 gave no figures, since our script asked for a field that it lacks.
