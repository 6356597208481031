# A user far back in a batch waits for more than a minute

**State:** open.

**How it showed.** In the state machine, 30 users have one job of 25 s each in one batch, and memory holds a few. The last has no turn within a minute.
A user could also be overtaken without limit: while another's short jobs of her batch were backfilled, her own never got a claim.

**Cause.** Each pass that started without a claim began the 30 s of all its batch's users again, so that a night does not suspend its own passes.

**What was tried.** The overtaking is mended. A pass now begins a user's 30 s again only if it is for somebody who has waited at least as long, so she
waits at most 30 s for each user ahead of her. The wait in line stays. Ending it would have every night in scarce memory suspend its own passes, and
even at the shortest turn of 2 s, 40 users do not fit in a minute. Only the operator can put several users in one batch.

**Test.** `crates/coordinator/src/cluster/tests/holdups.rs`, `the_last_of_a_batchs_users_gets_a_turn_in_time`, which is expected to fail.
`the_short_jobs_of_a_user_who_keeps_overtaking_another_in_their_batch_do_not_put_off_her_turn` failed under the earlier rule.

**Cost.** A user who is overtaken for 30 s now has passes of her own batch suspended. In the state machine, a night of 200 jobs of about 25 s
and 40 users, in scarce memory, went from no resumption to 64, and from 778 s to 830 s. With jobs of about 45 s it went from 178 to 197, and from 1,537 s to 1,553 s.
