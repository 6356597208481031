# Endless jobs rode into the slots that other users were given

**State:** mended.

**How it showed.** After a few jobs of an analyst, another user's endless jobs held all twelve slots, and nothing started again.

**Cause.** A pass in a slot for a user with nothing running was filled with anybody's jobs, and a wait for a slot never ended.

**Fix.** [The rule for every wait](every-wait-ends.md) suspends a pass when all twelve are taken. And a job of over a thousand sweeps no longer shares such a pass with
another user's, nor a pass of several turns, in which it could keep the lane that the other waits for.

**Test.** `crates/coordinator/src/cluster/tests/waits.rs`, `endless_jobs_do_not_ride_into_the_slots_that_another_user_is_given`,
`a_pass_is_suspended_for_a_user_who_finds_every_slot_taken` and `a_job_does_not_wait_within_a_pass_for_the_lane_of_another_users_endless_job`, which fail
on the earlier scheduler. The reproduction says `held`.

**Cost.** Very long jobs of different users share fewer passes.

**Attempt to break it.** The reproduction was run again and says `held`. [The attempt on the rule](every-wait-ends.md) covers the rest.
