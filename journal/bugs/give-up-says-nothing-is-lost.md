# `give-up` named no loss for the only two holders

**State:** mended.

**Found by:** an independent test of the operator's tools.

**How it showed:** After a change of leader, with any third machine down, `give-up A B` said that nothing would be lost.

**Cause:** A node that the leader has not heard may have anything. That is the safe guess for waiting, and it was also used to say
that something is safe. All stored splits also counted as one shard.

**Fix:** A question about absent nodes states its `Evidence`. `give-up` counts only on whole copies that this leader has seen, and
names the machines that only may have one. Each split is remembered by itself.

**Test:** `giving_up_counts_on_no_machine_that_only_may_have_a_copy` in `crates/coordinator/src/cluster/tests/away.rs`. It was
seen to fail before the fix.

**Cost:** After a change of leader it may name a loss that another absent machine would avert. The answer has the new field
`unless_on`.

**Attempt to break it.** It was among [the fixes to requests](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
