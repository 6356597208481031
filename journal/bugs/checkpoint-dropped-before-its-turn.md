# A pass that had to wait anyway gave up a checkpoint that was out of reach for a moment

**State:** mended.

**How it showed.** In the check of the promises (P26), and then in the state machine. Both holders of a part of a checkpoint were away for a moment. The pass could
not run meanwhile, since another had the memory. When its turn came the holders were back, but it started from superstep 0.

**Cause.** The scheduler dropped a checkpoint that was out of reach before it looked whether the pass had a place and the memory to start without it.

**Fix.** It drops it only when the pass could start afresh at once (`coordinator/src/scheduler/passes.rs`). So nothing waits for the holders, as before.

**Test.** `a_pass_that_has_to_wait_anyway_keeps_a_checkpoint_that_is_out_of_reach_meanwhile` in `crates/coordinator/src/cluster/tests/narrowing.rs`, which failed before.

**Cost.** A checkpoint that is gone for good is listed until its pass has a turn, and what is left of it keeps its room on the disks.

**Attempt to break it.** Not yet made.
