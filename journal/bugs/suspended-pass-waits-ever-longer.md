# A pass that has often been suspended waits for many minutes

**State:** mended.

**How it showed.** In the state machine, two endless jobs took turns in memory that holds one. After 24 suspensions, the user of the one that waited had no
turn within a minute, although she had nothing running. Nor did a new, short job of hers.

**Cause.** A pass's patience doubles with every eighth suspension, up to 32 minutes, and a user who had a suspended pass had no claim of her own.

**Fix.** The patience is 30 s however often a pass has been suspended, and a user with nothing running has a claim for any batch in which she has no pass.
What grows is the turn, and only that of a pass which was stopped without a new checkpoint (`scheduler/turns.rs`). The pause between further turns, of ten
times the time to save, could also pass the minute. It is now cut to each waiting pass's share of 50 s, unless saving would then take over a third of the time.

**Test.** `crates/coordinator/src/cluster/tests/holdups.rs`, `a_user_whose_pass_has_often_been_suspended_gets_a_turn_in_time`, which was the expected failure, and
`two_passes_that_are_slow_to_save_each_get_a_turn_within_a_minute_and_that_time`.

**Cost.** Long jobs that take turns go on saving and restoring about twice a minute, where they once did so ever more seldom.

**Attempt to break it.** Under random events with slow checkpoints, restores and supersteps, every turn took a pass forward. But beside one user's stream of short jobs a pass
that is slow to restore [got next to nothing done in each](users-delay-nightly-load.md), which is mended. Three such users at once can still hold it to one superstep a turn.
