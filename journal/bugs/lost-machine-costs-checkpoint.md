# A lost machine cost jobs their checkpoint

**State:** mended.

**How it showed.** At 9fc7536: one machine of three was killed. Jobs with a committed checkpoint waited 64 s and started from superstep 0,
although they fit the two that were left.

**Cause.** A checkpoint could be restored only into containers for all its lanes, whether or not their jobs were still in the pass. A pass that had
filled three machines did not fit two, and its jobs were queued again.

**Fix.** A container has an owner, and a pass that resumes *leaves out* its closed lanes: it neither restores nor saves what only they own
(`crates/engine/src/checkpoint`). It keeps its jobs and its width, so its replay takes the same course, and a checkpoint of another width is still refused.
A part says which jobs it lacks, and is refused by a pass that wants one of those. A walk has lanes only for the jobs that are kept, and searches and
peelings make no sets for the others.

The leader divides a pass that does not fit into passes that share the checkpoint, as it did for lanes that are taken back (`scheduler/narrowing.rs`). If
one job is too much, that runs at a smaller *breadth*. Core numbers then have fewer lanes for bands. Betweenness keeps its sums and the first
searches of the round that was under way. The others are made again, and add only the distances that they had not added (`engine/src/paths/narrowing.rs`).
Passes are never joined again, so one that would keep fewer than half of its lanes first waits for the lost node as before. Others go on at once.

**Test.** `crates/algorithms/tests/passes/narrowing.rs` resumes each of the five algorithms three times in a row, from many supersteps, with random jobs left
out, at random breadths and on other layouts. It checks the answers against the reference and the state against the narrowed footprint.
`crates/coordinator/src/cluster/tests/narrowing.rs` has the leader's side, with a change of leader. In the simulation,
`no_job_loses_its_checkpoint_with_a_machine_although_its_pass_had_filled_the_memory` has both. With narrowing turned off, that and the leader's tests fail.
The answers of betweenness are wrong if a search that is made again adds all its distances. The reproduction says `held`.

**Cost.** Each part of a divided pass reads the edges by itself, also after the machine is back. A narrowed betweenness job repeats up to 15 searches. Reading a
wide checkpoint takes up to a quarter of its state, and a job that fits in one lane with less than that to spare is tried without it, and starts again if a node must stop it. An algorithm from another
crate is narrowed only if it gives `narrowed_needs`. An order for a pass has one more field, `breadth`. The catalogue's records are unchanged.

**Attempt to break it.** No wrong answer was found. On about 800 random graphs, with the engine's thresholds lowered at random, passes of the five algorithms were
resumed up to four times in a row, from any superstep and on other layouts, with random jobs left out or withdrawn and at random breadths. On real nodes the limit was lowered
again and again under shared passes, among kills, pauses, new leaders and cancellations. That lost checkpoints only where a job had no room to read one, which is now tried all the same.
In random histories of the leader no pass was resumed at another width, or with a lane that its checkpoint had left out.
The try without room was made in the state machine, among overruns, suspensions and new leaders: each of 62 jobs that fitted in one lane ended. In 400 random histories a
checkpoint was given up twice, each time as meant, after a job of a wider pass had been stopped at the limit once more while it ran alone.
