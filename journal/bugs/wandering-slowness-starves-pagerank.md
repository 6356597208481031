# Slowness that moved between machines kept a job at its first superstep

**State:** mended. **Found by** an independent test of size and slowness, and again by a rerun of that test after the first fix.

**How it showed.** Of twelve machines, another one every 5 s had four fifths of its time taken. A PageRank was still at superstep 0 after 94 s and 18 verdicts, though it took under 40 s with all twelve that slow (B4, P26, P38, P60).
After the first fix it ended in 83 and 99 s, and once not in time. The last of eight shunnings came after 51 s, and those eight had been counted as 30 s.

**Cause.** Each verdict stopped the pass and dropped its layout, and the next layout took about as long as the next verdict. Patience counted neither the layout nor the attempts that had been thrown away.

The first fix priced a layout by a forecast, which was 2 s where building took up to 13 s. And it counted nothing for a layout that was dropped because a shunned node had come back, though no pass had used it.
So the leader could forget lost time as fast as it counted it. The changes to quarantine since `d96e0161` touch none of this.

**Fix.** Layouts and lost attempts are part of [the price of shunning](../price-of-shunning.md), as [for a load](wandering-slowness-restarts-load.md). A layout costs at least what it took to build,
and one that is dropped because the ring has grown counts as thrown away.

**Test.** `a_pass_is_soon_left_to_run_while_slowness_wanders_however_long_its_layouts_take` in `crates/coordinator/src/cluster/tests/slow.rs`. With turns of 7 s, a pass was first left to run after these modelled seconds:

| a layout takes | 4 s | 13 s | 40 s | 60 s |
|---|---|---|---|---|
| after the first fix | 50 | 234 | 441 | not within 600 |
| now | 28 | 50 | 104 | 144 |

`work_ends_on_128_shared_machines_of_which_other_ones_are_slow_every_minute` runs passes as well as loads.

**Cost.** A machine that stays slow is borne for longer: up to 2.3 times what shunning it at once would have cost. A layout that was slow to build, or was replaced because any node joined, adds its time to that.

**Attempt to break it.** In one independent run the job ended in 53 s, against 46 s with all machines slow.
