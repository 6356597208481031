# A pass that has often been suspended waits for many minutes

**State:** open.

**How it showed.** In the state machine, two endless jobs took turns in memory that holds one. After 24 suspensions, the user of the one that waited had no
turn within a minute, although she had nothing running. Nor did a new, short job of hers.

**Cause.** A pass's patience doubles with every eighth suspension, up to 32 minutes, and a user who had a suspended pass had no claim of her own.

**What was tried.** The second is mended: a user with nothing running has a claim after 30 s for any batch in which she has no pass. The doubling stays.
A checkpoint may lack some of a pass's work ([tails that find no room](deep-search-checkpoints-hold-nothing.md)), and such a pass ends only if its
turns grow. The leader cannot tell it from others, because a checkpoint's superstep advances either way.

**Test.** `crates/coordinator/src/cluster/tests/holdups.rs`, `a_user_whose_pass_has_often_been_suspended_gets_a_turn_in_time`, which is expected to fail.
`a_user_whose_only_pass_is_suspended_gets_a_turn_for_a_new_job` failed without the mend.

**Cost.** A user with many batches of long jobs now comes to have more passes that take turns.
