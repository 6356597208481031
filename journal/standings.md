# A node has one standing

**The problem.** Whether a node computed, stored, was read from or counted for a commit followed from three flags of its session, three lists in the membership, two sets and a
dozen predicates over them. Each event had to remember to call `update_ring`, which 16 places did. Attempts were stopped for a node by `update_ring`, by `fail_node` and by the end of a hedge,
each in its own order. Waiting for a silent node would have had to be added to every one of those.

**The design.** Events record evidence, and say that there is news. `Membership::judge` is a pure function from the evidence to a `Standing` for each node. One table gives each standing's
rights, and the rings follow from its first column. Each node also has the `Duty` for which the epoch's runs have relied on it. `Cluster::reconcile_standings` compares that with the table, and
stops, reroutes or drops what relies on more. The table has one column for what new work may ask and one for what running work may wait for. They differ for a silent node.

| | before | after |
|---|---|---|
| derived state that events kept up to date | `is_engaged`, `cut_from`, `is_shunned`, and the lists `sitting_out`, `unreliable` and `failing` | `standing` and `duty` |
| fields of `Node` and `Session` | 33 | 32 |
| functions that return a `bool`, in `membership/` without `health/` | 82 | 76 |
| places that stop attempts for a node's standing | 3 | 1, and the hedge |
| calls of `update_ring`, each owed by an event | 16 | none |
| calls of `reconcile_standings` | | 10. One follows every event. The others come before what commits, copies or starts in the middle of one |
| lines of `membership/` without `health/`, and of the files of `cluster/` on nodes, faults and attempts | 4,459 | 4,727 |

**It did not get shorter.** The table, the invariants and the heads of four new files outweigh what went. Most fields were evidence, which stays, and most predicates say for how long
something is waited for, which is another question. The hedge is the largest thing left to delete.

| option | why not |
|---|---|
| Judge after every event, news or not | Each heartbeat would sort the ring. A forgotten `has_news` is what the invariants catch instead |
| Judge at once, inside each change of evidence | That is `update_ring` under another name, and it needs the runs' refusals in the membership |
| Compare each attempt's members with the table, and keep no `duty` | The epoch also ends when a node fails whose runs have ended, and a node that only stores may be a member of some attempts and not of others |
| A struct of flags in place of an enum | It would have kept every combination. Three that cannot matter went: a node that is silent is not chosen to store only, nor called shunned, and one that is cut off and hangs is just severed |

**What changed all the same.** A node that fails after it has left the ring no longer begins an epoch, or counts as having interrupted work. All tests passed unchanged.

**A wrong guess.** The first invariant said that every member of an attempt computes, except in a load. The simulation soon showed a sum on a node that only stores. That is as meant, since a sum runs
where its pieces are.

**Nor with seats.** The hedge and two standings have gone, and the circle of imports between the leader and its sessions. Seats came. The same files had 4,706 lines before and have 4,848, without `runs/`, where
the hedge lost about 90 and seats added more. An estimate of 2,200 was far off: most of what is left is evidence about one kind of fault each, such as cuts, hung disks, quarantines, crashes and absences, and goes only with its behaviour.
