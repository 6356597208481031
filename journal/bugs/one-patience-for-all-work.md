# All the work on a silent node waits for it equally long

**State:** open. **Found by** two independent tests of faults.

**How it shows.** It costs only time, in both directions.

| beside | what happens |
|---|---|
| three jobs that have just begun | A pause of 12 s restarts a PageRank that has 70 s unsaved. Alone, it is only delayed |
| another snapshot's job with 70 s unsaved | A job that saves every 100 supersteps stands still for 41 s after a cut, where it would take 17 |
| a load that has run for a minute | Such a job had made no step 45 s after a cut. The wait has no bound, since it follows the other work's age |

**Cause.** `stake_in` in `crates/coordinator/src/cluster/patience.rs` gives a node one price. It takes the mean of its passes' unsaved times, or a load's if that is more. All attempts are then kept or stopped together.

**The fix to try.** Decide for each attempt, from what it has unsaved.

**Test.** Both tests in `crates/coordinator/src/cluster/tests/stakes.rs` are expected to fail. Each first checks the same fault without the other work.
