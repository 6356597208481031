# A user far back in a batch waits for more than a minute

**State:** mended.

**How it showed.** In the state machine, 30 users have one job of 25 s each in one batch, and memory holds a few. The last has no turn within a minute.
A user could also be overtaken without limit: while another's short jobs of her batch were backfilled, her own never got a claim.

**Cause.** Each pass that started without a claim began the 30 s of all its batch's users again, so that a night does not suspend its own passes.

**Fix.** The users of one batch age like any others, and get their claims in order of age. For a line of claims several passes are asked to save at once, and the
time to save is taken out of each turn. If no pass has started for 10 s, and the line is too long to be served after 30 s, its claims come early.
With checkpoints of 2 s, 14 users who each need all the memory then had their turns in time. [No schedule serves any number](turns-that-no-minute-holds.md).

**Test.** `crates/coordinator/src/cluster/tests/holdups.rs`, `the_last_of_a_batchs_users_gets_a_turn_in_time`, which was the expected failure, and
`a_long_line_of_users_has_its_claims_early_enough_for_the_last`. `a_night_of_many_users_whose_passes_keep_ending_suspends_none` demanded the very wait that is
the bug. Two tests in `waits.rs` replace it: a night that serves its users in time suspends nothing, and another takes little longer.

**Cost.** These are nights of 200 jobs and 40 users in the state machine, before and after. Memory is counted in passes of betweenness. The rig's passes do not
slow each other and restore in no time, so a night that now runs more of them at once seems quicker than it would be.

| jobs | memory | seconds a job | the night, in s | jobs resumed | the last user began, in s |
|---|---|---|---|---|---|
| that share passes | 3 or ample | 5, 25 or 45 | the same | 0, 0 | 1, 1 |
| | 1 | 5 | 71, 73 | 0, 1 | 4, 4 |
| | 1 | 25 | 361, 398 | 60, 165 | 24, 12 |
| | 1 | 45 | 641, 698 | 162, 309 | 33, 12 |
| that share none | 1, 4 or ample | 5 | the same | 0, 0 | the same |
| | 1 | 25 | 687, 683 | 0, 113 | 113, 53 |
| | 1 | 45 | 1,196, 1,217 | 153, 169 | 87, 57 |
| | 4 or ample | 25 | 573, 307 | 0, 8 | 101, 49 |
| | 4 or ample | 45 | 534, 457 | 58, 66 | 55, 44 |

**Attempt to break it.** Nights of 40 users in the state machine, with checkpoints and restores of 2 to 12 s, did 5 to 21% more work than their jobs need.
With 20 jobs of 25 s that each need all the memory it was up to 47%. Nights whose supersteps are long [took up to nine times as long](long-turns-cut-short.md), which is mended.

On three real nodes of a busy host, 200 jobs of 40 users ran before this fix and after it, side by side. No turn was fruitless. A longer night, of 197 s in an
unoptimised build with those later mends, had 15 suspensions, and its last user began after 21 s.

| edges | `--memory` | the night, in s | processor time, in s | suspensions | the last user began, in s |
|---|---|---|---|---|---|
| 10 million | 88 MiB | 37, 38 | 30, 35 | 0, 1 | 19, 12 |
| 40 million | 300 MiB | 54, 55 | 73, 75 | 1, 3 | 34, 16 |
