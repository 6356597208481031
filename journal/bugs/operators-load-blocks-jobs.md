# A job that does not fit beside the operator's load waits for its end

**State:** open. **Found by** reading the scheduler.

**How it shows.** In the state machine, a job that needs all the memory has no turn beside a load of 1,000 s that has read its edges. Beside a user's load it has one within about three minutes.

**Cause.** A load keeps only the edges that it has read. So `is_left_to_end` in `crates/coordinator/src/scheduler/suspension.rs` spares the operator's from then on. When it did not,
[one user could make the nightly load take several times as long](users-delay-nightly-load.md), which breaks the promise that turns take at most 5%.

**The fix to try.** Have a load keep its numbering and its blocks on disk, so that it can be suspended between those steps with little loss.

**Test.** `a_job_that_does_not_fit_beside_the_operators_load_gets_a_turn` in `crates/coordinator/src/cluster/tests/yielding.rs` is expected to fail.
