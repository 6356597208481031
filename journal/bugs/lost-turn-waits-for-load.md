# A pass that had lost a turn waited for the nightly load, although it fitted

**State:** mended.

**How it showed.** In the state machine. A large job waited for the end of the operator's load. Another user's small pass was stopped in its first superstep for a visitor, and
then stood for 940 s beside free memory.

**Cause.** Work that has earned a [long turn](long-turns-cut-short.md) was never let past a claim, however long that claim had to wait anyway.

**Fix.** It is let past if its turn is no longer than what is left of the protected turn that the claim waits for (`scheduler/claims.rs`). So all that is let past has lost its protection by then.

**Test.** `crates/coordinator/src/cluster/tests/yielding.rs`, `a_pass_that_has_lost_a_turn_goes_on_beside_the_operators_load_although_a_larger_job_waits_for_that`, which fails without the fix.

**Cost.** If the protected work ends early, the claim may wait for that one turn. Behind claims that wait for less, such work still waits: in 40 random nights for up to 281 s, and
before for up to 881 s. That is a part of [the open bug](turns-that-no-minute-holds.md).

**Attempt to break it.** 244 random nights of the state machine ran with and without the mend. They had the operator's load, slow passes, loads and exports that keep nothing, and
a stream of visitors. All work ended in each, and the operator's load at the same second. Fewer visits were late (1,590 against 1,669), and the nights were 2% shorter. A night's longest wait was 2% longer on
average, and 307 s longer at worst, which is the cost above. 250 fresh seeds each of the calm crowd and of slow work passed, and 60 of the stormy crowd. No fault was found.
