# Slowness that moved between machines kept a job at its first superstep

**State:** mended. **Found by** an independent test of size and slowness.

**How it showed.** Of twelve machines, another one every 5 s had four fifths of its time taken. A PageRank was still at superstep 0 after 94 s and 18 verdicts, though it took under 40 s with all twelve that slow (B4, P26, P38, P60).

**Cause.** Each verdict stopped the pass and dropped its layout, and the next layout took about as long as the next verdict. Patience counted neither the layout nor the attempts that had been thrown away.

**Fix.** Both are now part of [the price of shunning](../price-of-shunning.md), as [for a load](wandering-slowness-restarts-load.md). In one run on a busy host the same case then ended in 83 s,
through 15 verdicts and one restart. That is still longer than the 59 s with all twelve slow.

**Test.** `work_ends_on_128_shared_machines_of_which_other_ones_are_slow_every_minute` in `crates/coordinator/src/cluster/tests/slow.rs` runs passes as well as loads.

**Cost.** A machine that stays slow is borne for longer: up to 2.3 times what shunning it at once would have cost.

**Attempt to break it.** None yet.
