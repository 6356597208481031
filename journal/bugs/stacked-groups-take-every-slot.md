# Passes on many groups took every slot

**State:** mended.

**How it showed.** On 32 nodes one user stacked endless passes in 1, 2, 4 and up to 32 groups. Another user's job of under a second never started.

**Cause.** A pass over a larger group counts only in part against a smaller one, so one user reached twelve passes on each node, and a wait for a slot never ended.

**Fix.** [The rule for every wait](every-wait-ends.md).

**Test.** `crates/coordinator/src/cluster/tests/waits.rs`, `a_pass_is_suspended_for_a_user_who_finds_every_slot_taken`, which fails on the earlier scheduler.
It takes the twelve slots with twelve users. `one_users_passes_in_groups_of_every_size_leave_another_user_a_turn`, in `holdups.rs`, stacks them
as the reproduction does, and fails when claims are taken out. The reproduction says `held`.

**Cost.** That of [the rule](every-wait-ends.md).

**Attempt to break it.** The reproduction was run again and says `held`. The second test was written for this, and found nothing more.
