# Passes on many groups took every slot

**State:** mended.

**How it showed.** On 32 nodes one user stacked endless passes in 1, 2, 4 and up to 32 groups. Another user's job of under a second never started.

**Cause.** A pass over a larger group counts only in part against a smaller one, so one user reached twelve passes on each node, and a wait for a slot never ended.

**Fix.** [The rule for every wait](every-wait-ends.md).

**Test.** `crates/coordinator/src/cluster/tests/waits.rs`, `passes_that_are_stacked_on_groups_of_every_size_do_not_shut_another_user_out`, which fails on the earlier scheduler. The reproduction says `held`.

**Cost.** That of [the rule](every-wait-ends.md).

**Attempt to break it.** Not yet made.
