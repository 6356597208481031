# A pass that had to wait anyway gave up a checkpoint that was out of reach for a moment

**State:** mended.

**How it showed.** In the check of the promises (P26), and then in the state machine. Both holders of a part of a checkpoint were away for a moment. The pass could
not run meanwhile, since another had the memory. When its turn came the holders were back, but it started from superstep 0.

**Cause.** The scheduler dropped a checkpoint that was out of reach before it looked whether the pass had a place and the memory to start without it.

**Fix.** It drops it only when the pass could start afresh at once (`coordinator/src/scheduler/passes.rs`). So nothing waits for the holders, as before.

**Test.** `a_pass_that_has_to_wait_anyway_keeps_a_checkpoint_that_is_out_of_reach_meanwhile` in `crates/coordinator/src/cluster/tests/narrowing.rs`, which failed before.

**Cost.** A checkpoint that is gone for good is listed until its pass has a turn, and what is left of it keeps its room on the disks.

**Attempt to break it.** The change was read for a wait without an end, and none was found: the pass has a claim like any other. But a pass that had saved at half
of its lanes still lost its checkpoint, as soon as there was room for that half, and then waited for room for all. It now waits first:
`a_narrow_checkpoint_that_is_out_of_reach_is_kept_until_its_pass_has_the_room_to_start_wider` in `widths.rs`, which failed before.

A pass whose jobs no longer fitted together still gave its checkpoint up at once, to be split. It now waits until the smallest of them could start:
`so_does_one_whose_jobs_no_longer_fit_together` in `narrowing.rs`, which failed before. That alone made their turn late, because the jobs began to age from zero
after their pass had waited for its claim. So they inherit its age: `jobs_that_must_start_again_apart_keep_the_turn_that_their_pass_has_waited_for`, which fails without that.
The inherited age was read for a claim that outlives its job, and for one that a user gains while they have other work running. The first is skipped, and the second ends at the next review of ages, within 0.2 s.
