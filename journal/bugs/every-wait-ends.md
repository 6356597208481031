# Each reason to wait had a rule of its own, and some had none

**State:** mended.

**How it showed.** Six reproductions kept a job or an export waiting for ever. Besides, a pass that was suspended for another resumed at once with its
30 minutes doubled, and two such passes could hand the reservation to each other while a third user waited.

**Cause.** Only work that lacked memory could hold the one reservation, and only its holder ever had anything suspended for it.

**Fix.** One rule, which [recovery.md](../../docs/recovery.md#every-wait-ends) states. `scheduler/ages.rs` ages all that waits without asking why.
`claims.rs` serves what is due ahead of all else, and `suspension.rs` chooses the passes, has them save, and stops them. The time slice is gone. Twelve
passes on a node is now a limit for every way of starting one but an express.

The random test also found two snapshots' jobs building and dropping each other's layouts while neither could start. A layout that is new, or that an
earlier candidate waits on, is now kept (`round.rs`).

Three choices limit the rule, and are documented. A batch whose passes keep starting gives its users no claims, or the 40 users of a night would suspend each
other all the time. A pass that has been suspended eight times waits twice as long, because a checkpoint may lack some of the work
([tails that find no room](deep-search-checkpoints-hold-nothing.md)) and short turns would then never end it. Loads and exports are not suspended, so work that
needs their memory still waits for their end, as does a second user's load.

**Test.** `crates/coordinator/src/cluster/tests/waits.rs`. `under_random_events_every_visitor_gets_a_turn_in_time_and_a_suspended_job_ends` holds both properties among greedy users,
groups, two snapshots, exports, cancellations and passes that overrun their memory. No node fails in it. `two_endless_passes_that_take_turns_give_a_third_user_one_too`
has the two reports that had no script. Both fail on the earlier scheduler.

**Cost.** Where memory is scarce and a batch starts no pass for 30 s, its idle users now suspend each other, at a checkpoint and a restore each time.
On one host such users start passes beyond the usual memory, within `--memory`. Neither has been measured on a large night.

**Attempt to break it.** Not yet made.
