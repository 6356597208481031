# A checkpoint was resumed at another width, and jobs got each other's answers

**State:** mended.

**How it showed.** A machine paused for two seconds before a pass had a checkpoint, and a node was killed later. Searches then ended `done` with
the distances of other searches of the same pass.

**Cause.** The leader kept one width for a pass, and every attempt overwrote it as it started. A hedge in a group with less memory set a smaller one.
The stalled attempt then went on, and saved checkpoints at its own. The next attempt resumed one of those at the hedge's width. The engine checked only that
barriers and containers had the right sizes, so it could pour the saved lanes into whichever jobs the narrower program had started by then.

**Fix.** There are two, and either keeps the answers right.

- The width belongs to the attempt, and is committed with each of its checkpoints, in the same write.
- Every part of a checkpoint has a label: the snapshot, the width, a hash of each lane's algorithm, parameters, filters, sources and share, the superstep,
  and the jobs that had ended. Number formats follow from these and the build, which a part already named. The engine refuses any other label, before it replays
  a barrier and again as it restores each part, and the pass starts again from superstep 0.

Three other things were read from the pass that belong to an attempt. None could give a wrong answer. An attempt that refused its checkpoint made the leader drop
the pass's latest, which might be another. New routes listed the holders of the latest checkpoint, and not of the one that the attempt reads. A move was
sized by the width of the latest attempt to start, and not of the one that runs.

**Test.** With the fixes taken out, each of these failed.

- `crates/coordinator/src/cluster/tests/hedge.rs`: `a_checkpoint_resumes_at_the_width_of_the_attempt_that_made_it_and_not_at_that_of_the_latest` and
  `the_next_leader_knows_the_width_of_whichever_attempt_made_the_latest_checkpoint` resumed at 8 and not 16.
  `an_attempt_that_refuses_its_checkpoint_does_not_cost_the_pass_a_later_one` started again from 0.
- `crates/algorithms/tests/passes/resuming.rs`: with no label, a pass at another width answered a job twice, and one with its jobs swapped ran to its end.
- The simulation has a scenario with memory limits and groups of unequal room, `--cramped`, and in every scenario a refused checkpoint now fails the run.
  With the leader's fix taken out, seeds 17 and 22 of the first 60 failed. CI runs at least 100, as
  `every_promise_holds_in_groups_of_unequal_room_and_no_checkpoint_is_refused`. The limits bind the leader's plans; no simulated node is stopped at its limit.

The reproduction says `held`: its attempts ran at widths of 64, 4 and 64, and the last resumed from the checkpoint.

**Cost.** 40 bytes in each part, and one hash of a pass's jobs on each node. The catalogue's record of a checkpoint has a new field.

**Attempt to break it.** Nothing was found. The paths by which a hedge, a move, a suspension or a lane that is taken back reaches a checkpoint were
read, and each takes the width from the checkpoint or from its own attempt. On about 1,900 random graphs, passes of every algorithm but PageRank were
resumed up to twice in a row, on other layouts and with lanes withdrawn. No answer was wrong, and no checkpoint was refused. The cramped storm had
stopped demanding that each of five algorithms resumes, after one of them failed to by chance. It demands that again, and runs further seeds until
each has.
