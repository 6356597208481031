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

## Layouts outlive a leader

A new leader had every node build its layout again. The first plan was for nodes to list their layouts when they join, and for the leader to adopt those of which it had heard every member.
But building a layout involves no other node, and a node already answered an order to build with its load's layout, if that was the same. So nodes now simply keep their layouts when a session ends,
and drop them at the first order that starts work. No message changed, and the leader's account of memory stays right.

On 32 simulated nodes none builds after a restart of the leader, where all did. What is left: a node keeps only the first layout that is ordered again, and a new leader that chooses its own groups
begins with one over the whole ring.
