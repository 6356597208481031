# Each reason to wait had a rule of its own, and some had none

**State:** mended.

**How it showed.** Six reproductions kept a job or an export waiting for ever. Besides, a pass that was suspended for another resumed at once with its
30 minutes doubled, and two such passes could hand the reservation to each other while a third user waited.

**Cause.** Only work that lacked memory could hold the one reservation, and only its holder ever had anything suspended for it.

**Fix.** One rule, which [the manual](../../docs/groups.md#every-wait-ends) states. `scheduler/ages.rs` ages all that waits without asking why.
`claims.rs` serves what is due ahead of all else, and `suspension.rs` chooses the passes, has them save, and stops them. The time slice is gone. Twelve
passes on a node is now a limit for every way of starting one but an express.

The random test also found two snapshots' jobs building and dropping each other's layouts while neither could start. A layout that is new, or that an
earlier candidate waits on, is now kept (`round.rs`).

Three choices first limited the rule, and were mended as bugs of their own (see below).

**Test.** `crates/coordinator/src/cluster/tests/waits.rs` and `crowd.rs`. `under_random_events_every_visitor_gets_a_turn_in_time_and_a_suspended_job_ends` holds both properties among greedy users,
groups, two snapshots, exports, cancellations and passes that overrun their memory. No node fails in it. `two_endless_passes_that_take_turns_give_a_third_user_one_too`
has the two reports that had no script. Both fail on the earlier scheduler.

**Cost.** Where memory is scarce and a batch starts no pass for 30 s, its idle users now suspend each other, at a checkpoint and a restore each time.
On one host such users start passes beyond the usual memory, within `--memory`. A night of 40 users on 60 million edges, with three nodes of 270 MiB on one
busy core, had 26 suspensions and took 5% more processor time. Its last user began after 55 s, and not after 371 s. That was measured before
[overtaking was mended](batch-users-wait-in-line.md), as was the night below.

**Attempt to break it.** Four limits were confirmed, and have been mended [but for two cases](turns-that-no-minute-holds.md): [loads and exports](loads-and-exports-never-yield.md),
[the line within a batch](batch-users-wait-in-line.md), [often suspended passes](suspended-pass-waits-ever-longer.md) and [passes that do not save](pass-that-does-not-save-holds-on.md).

A fuzzer of the state machine ran some 570 seeds in scarce memory, with checkpoints of up to 9 s, pauses, moves and changes of leader, and in 230 of them with
kills, cuts and drains too. Half had suspensions among the faults. No leader panicked or spun, and no new user waited too long once the faults were over.
Under pauses and changes of leader alone, checkpoints were lost only where the fuzzer gave nodes unequal memory or rebuilt layouts of random sizes.
On four real nodes of 64 MiB, 20 users' jobs ran beside three users' endless ones, through 20 suspensions, three pauses and three restarts of the leader.
All 20 answers equalled the reference's. A new leader [then counted every wait from zero](new-leader-resets-waits.md), and there one job waited 151 s.
A night of 200 jobs on 30 million edges, in three nodes of 160 MiB, took 75 s and 16 passes both before the rule and under it, with no suspension.
