# A job with no memory to spare failed after a fault

**State:** mended.

**How it showed.** In the check of the promises (P8, P26). A betweenness job ran in 65 MiB, the least that admitted it, where `estimate` gives 133. The leader and then a node were killed
and came back. The job failed, saying that it needed 66 MiB.

It was then reproduced at bd6c5044, with etcd and three coordinators. A betweenness job made a checkpoint in ample memory, and the cluster was started again in the least memory that admits the job, found to 32 KiB.
Then the leader and a node were killed and started again, in rounds. On three nodes the job failed in the fourth round, and on four in the second.

**Cause.** Repair moves copies while a node is away, and a shard is computed where it has a copy. So the next layout on the same nodes deals the shards otherwise, whoever leads. On five models of graph and 3 to 6 nodes,
the fullest node's layout grew by up to 2.5% and its mirrors up to threefold, and a footprint by about 1%. Admission allowed nothing for that. A pass with a checkpoint was tried in a little less room, but not if it also lacked the room
to read a wide checkpoint, nor if a node had ever stopped it. A job with no checkpoint was never tried, and neither were those queued behind it.

**Fix.** A job that has fitted before is tried alone in all the room that there is, if its footprint is at most a quarter more (`coordinator/src/scheduler/leeway.rs`). It counts as having fitted if it, or another of its batch and
algorithm, has started, or if it fits the layout that its load built, which is what `estimate` goes by. By the same measure a pass keeps its checkpoint, unless a node has stopped it and starting again takes less memory. Nodes hold the limit as they do for any pass.

**Test.** `crates/coordinator/src/cluster/tests/leeway.rs`. Its tests of a job that has no checkpoint, has a wide one, was once stopped, or is queued, failed before.
The two real cases held for eight rounds each with the same seeds, as did a third, and one of `communities`. No checkpoint was lost, and the highest peak was 89% of the limit. With the limit lowered further,
until the footprints were nearly a quarter over the room, both algorithms held for three rounds, and the peak was 88%.

**Cost.** A job that has run and is now up to a quarter too large, as after the loss of a machine, is tried twice before it fails with the figure, and others may be suspended to give it the room. So is a job that has never fitted, if a smaller one of its batch and algorithm has started. A job that is tried runs with nothing beside it on its layout.
A layout that raised a job's need by more than a quarter would still fail it. None was seen.

**Attempt to break it.** A job that failed its tries was not told what it needs. It now is: `a_job_that_is_tried_in_too_little_room_fails_if_nodes_keep_having_to_stop_it` and the test after it failed before.

On two real nodes, `betweenness`, `communities`, `scc` and `triangles` saved in ample memory, and the cluster was started again with 84% to 95% of the limit that they ask for. Those that were tried went on from their checkpoints, and the highest
peak was 83% of the limit. One that was over a quarter too large failed within a second, with the figure. No node had to stop a try, so that has been seen only in the state machine.

The tests of random events passed on 150 fresh seeds. They never reach a try, so they were also run with just the room for one lane and up to 15% more vertices for each new leader. Of 48 seeds, 34 had tries, and none a panic, a spin
or a late turn. In one, a load that had a turn every few minutes had not ended after an hour of such crowding. That variant was not kept, but seed 387 of the next does the same, and there the hour is too short.
Each change of leader makes the rig's loads read from the start. After the last, two loads had turns of 2 to 27 s, mostly five to eight minutes apart. Each turn took their reading further, and one had come to 99% and earned a protected turn.

With a little more room, five seeds of about 200 left a newcomer waiting for over the promised minute, and not because of this mend. In seed 5 [the room that was made for it went to other passes](room-for-first-turn-goes-to-others.md),
and in seeds 46 and 359 [overdue passes went first](overdue-passes-delay-first-turn.md). Seeds 123 and 200 come from the rig, whose snapshots have no edges, so that building a layout reserves next to no memory. Four layouts stood where
two fit, and the snapshots' jobs dropped and rebuilt each other's for 40 s and 17 s, in which nothing ran and nothing aged. Of 500 short random scripts on four such snapshots, 29 stalled in that way, some for the whole hour
that they were given. Of several thousand with edges, and with builds that took from no time to 4 s, none did. That was no proof, and [the cycle was later shown with edges too](snapshots-drop-each-others-layouts.md), and mended.
