# Work gets turns in a rolling restart

**The problem.** When each node was restarted as soon as the last was up, every stop came before the layout that the last had cost was built again. On 96 nodes of one host
no job advanced for 145 s. The stall grew with the number of nodes, and nothing bounded it.

**The design.** The leader cannot put a stop off, but it decides when a node is `up` and ready, and supervisors wait for that. Once announced stops have kept work from committing for 6 s,
the next node to return is held back. The layout that was begun without it is finished, the passes compute for 15 s and save, and then it is up. The stall is thus 6 s, a restart and a layout,
at any size.

**Measured,** once each, with a debug build on four cores of a busy host: `python3 -m benchmarks.faulty_night --edges 8e6 --nodes 96 --threads 1 --memory 200MiB --pad-bytes 16 --groups 1 rolling`.
From the first stop of a series to the next layout took 9, 9, 16 and 13 s on 96 nodes, and 8 s on 32. Those are from the leader's log. Neither night ran to its check of the answers, so
the benchmark's own `stall` is not known. With no fault it was 20 s on those 96 nodes, for want of cores.

| option | why not |
|---|---|
| Keep the node that is leaving until work has had a turn | A node stops within 5 s of `SIGTERM`, which is a promise, and a layout of the real size takes 9 to 14 s |
| Work only on the nodes that have been restarted already | It alone would get work done during the restart. But the snapshot does not fit on the first few, so it helps only in the second half |
| A node takes its own seat back, and the others keep their layouts | It saves processor time and no waiting. One node builds its part in the time that all take for theirs, and the next stop comes as soon |
| Hold every node back | Each of 300 restarts would cost a layout and a turn |
| Hold back after kills too | A leader whose own link flaps would then show sound nodes as down |

**The cost.** While there is work, the restart takes four to six times as long. A night that outlasts it loses the restarts' time, as before, and one layout more for each turn.
A supervisor that does not wait for the node gains nothing.

## With seats, a node is held back for less

A node that was held back stayed out of the ring and showed as `down`, for a layout, a turn of 15 s and a checkpoint. With [seats](seats.md) that would have given its seat away. So it now works at once, and only
its state waits, as `joining`. That took a standing out of the table. The turn is as long as starting the passes again took, from 3 to 15 s.

`python3 -m benchmarks.faulty_night --edges 4e6 --nodes 32 --threads 1 --memory 200MiB --pad-bytes 16 --groups 1 rolling`, once each on four cores of a busy host, every answer verified. The first row is a release build and the second a debug one.

| | no fault, s | rolling, s | longest stall, s | core-seconds | a node is held back for |
|---|---|---|---|---|---|
| turns of 15 s, without seats | 23.8 | 33.1 | 9.6 | 56, and 80 | a layout, 15 s and a checkpoint, as `down` |
| short turns, with seats | 31.8 | 62.5 | 9.3 | 80, and 159 | 5 s in the one case read, as `joining` |

**A wrong guess** was that the night ends at the same time however restarts and turns alternate. That holds only if the restart ends first. With long turns this short night was over after a dozen of its 33 restarts, and with
short ones it bore nearly all. So short turns suit the operator, and cost a night that is shorter than the restart. The doubled processor time is probably of passes that began between two stops and were thrown away. Nothing now starts
for a second after such a return, which has not been measured again.

On 96 nodes, on four cores of a host that was overloaded twelve times, the run was ended after 68 restarts, before its check of the answers. Nodes kept their seats in the part of the log that was read, and were held back for 7 to 17 s.
The benchmark's `stall` on 96 nodes is still not known.

Seats alone do not end the stall, as the table above says. They shorten it on shared cores, where one part is built in place of 96.

## Layouts outlive a leader

A new leader had every node build its layout again. The first plan was for nodes to list their layouts when they join, and for the leader to adopt those of which it had heard every member.
But building a layout involves no other node, and a node already answered an order to build with its load's layout, if that was the same. So nodes now simply keep their layouts when a session ends,
and drop them at the first order that starts work. No message changed, and the leader's account of memory stays right.

On 32 simulated nodes none builds after a restart of the leader, where all did. [Seats](seats.md) have since brought the first plan back.

## On 96 nodes

`python3 -m benchmarks.faulty_night --edges 8e6 --nodes 96 --threads 1 --memory 200MiB --pad-bytes 16 --groups 1 rolling`, once, at e7043591 on an idle machine of 32 cores. Every answer was verified.
The longest stall was 9.2 s, against 145 s at 32410fc1 and an aim of 20. The night took 40.2 s where a healthy one took 13.3, which is 3.0 times and misses the aim of 1.5. It ended after seven restarts, so the other 89 met no work.
