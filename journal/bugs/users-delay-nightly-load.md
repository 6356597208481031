# One user's short jobs made the nightly load, or a long job, take many times as long

**State:** mended.

**How it showed.** In the state machine, beside a user who keeps submitting a job of one second that needs all the memory. The operator's load of 1,000 s took 2,632 s if she paused for
100 s between her jobs. A job of 300 s that takes 28 s to restore and 10 s to save took 3,695 s.

**Cause.** A load's first stop counted as progress even after its reading, three more were allowed however much each threw away, and its turn then grew only by doubling.
The pass was asked to save as soon as the claim came, when it had hardly restored.

**Fix.** Only the reading of edges with integer ids counts as progress. Work yields its long turn no more once that has cost it two minutes, and the operator's load
then runs to its end (`scheduler/turns.rs`). Where saving is slow, a pass runs for as long as the claim can wait (`claims.rs`).

**Test.** `crates/coordinator/src/cluster/tests/yielding.rs`, `however_a_user_times_her_jobs_the_operators_load_takes_little_over_twice_as_long` and
`a_pass_that_is_slow_to_restore_gets_on_although_a_user_keeps_coming`. Both fail without the fix.

**Cost.** The load can still lose one attempt whole and two minutes more, and the job takes up to three times as long. A job that does not fit beside the load
[then waits for its end](turns-that-no-minute-holds.md). Where saving is slow, a first turn comes after 50 s and the checkpoint, and not after 30 s.

**Attempt to break it.** In 40 random nights of the state machine, with a load of 700 s and a new user every 100 s, the load always ended, in at most five attempts.
The recorded cost is no rare case where memory is scarce: in 17 of those nights some new user waited for over two minutes, and at most for eleven. One stop late in the load is enough for that.
