# Each new leader counted every wait from zero

**State:** mended.

**How it showed.** Through three restarts of the leader, one job waited 151 s. In the state machine, with a new leader every 15 s, a job, a load and an export
beside an endless pass never had a turn.

**Cause.** Ages were only in the leader's memory, and interrupted passes resume before anything that has no claim.

**Fix.** A job's record says when its latest attempt began. A new leader works out from that, and from when each batch came, how long each user and pass has
waited (`scheduler/inheritance.rs`), and serves the longest wait first. Loads and exports are in no catalogue, so those that it is asked for in its first 10 s
have their claims at once, if it has inherited any job.

**Test.** `crates/coordinator/src/cluster/tests/holdups.rs`, `leaders_that_keep_changing_put_off_no_turn`, and in `crowd.rs`
`so_they_do_among_long_loads_and_exports_and_changes_of_leader`.

**Cost.** A job's record has a new field, `turn_at`, in a write that was made anyway. After a change of leader, users who have waited go before interrupted passes.
The times are by the leaders' clocks: one that is ahead makes claims early, and one that is behind counts from zero as before.

**Attempt to break it.** 150 further seeds of that random test, in which jobs are now also submitted to the loads, left no visitor late through the changes of leader. They found
[an unrelated fault](waiting-export-drops-layouts.md). A leader's record of fruitless turns is not inherited, so a long turn must be earned again. Wrong clocks were not tried.
