# Crashes cost a shared pass its checkpoint

**State:** mended.

**How it showed.** At 9fc7536: nodes crashed eight times under a pass of two jobs. Both started from superstep 0, although their checkpoint
was sound.

**Cause.** The pass was taken apart to find the job at fault, by queueing its jobs again, which deleted the checkpoint
(`crates/coordinator/src/scheduler/passes.rs`). `cluster/faults.rs` did the same when a node stopped a shared pass at its memory limit.

**Fix.** In both places each lane becomes a pass of its own, which resumes from the shared checkpoint with [the others left out](lost-machine-costs-checkpoint.md).
Nothing of those is restored or computed, so a crash or an overrun under such a pass counts against its one job. A job that overruns the limit again
while it holds less than its checkpoint did starts again before it may fail, since reading that checkpoint takes memory too.

**Test.** `crates/coordinator/src/cluster/tests/narrowing.rs`, `jobs_that_are_parted_to_find_the_one_that_crashes_nodes_keep_their_checkpoint` and
`the_jobs_of_a_pass_that_reached_the_memory_limit_each_go_on_alone_from_its_checkpoint`. Both fail with narrowing turned off. The reproduction says `held`.

**Cost.** One record in the catalogue for each lane that is parted, which repeats the pass's jobs.

**Attempt to break it.** Its answers were attacked together with [those of narrowing](lost-machine-costs-checkpoint.md), and none was wrong.
