# One request for groups stopped every later job on its snapshot

**State:** mended.

**How it showed.** While a long job left no room to form groups, one job with `--groups` kept all later ones from the layout that stood.

**Cause.** The wait for room was the whole snapshot's, and no job could use the ring while the plan required groups.

**Fix.** It is that job's own wait if a layout over the ring stands, and other jobs run there. So does that job, once it has
[a claim](every-wait-ends.md).

**Test.** `crates/coordinator/src/cluster/tests/waits.rs`, `a_request_for_groups_that_cannot_be_formed_holds_up_no_other_job`, which fails on the earlier scheduler. The reproduction says `held`.

**Cost.** Such a job may run in one group although it asked for more. A batch waits 52 s for its number of groups, not 60.

**Attempt to break it.** The reproduction was run again and says `held`. In the state machine, 100 older batches asked in turn for 2, 3 and 6 groups, and the oldest
was cancelled every 1 to 7 s, with builds of 3 and 10 s. Another user's job always started within a minute plus one build.
`requests_for_ever_other_numbers_of_groups_hold_up_no_other_user`, in `holdups.rs`, keeps one such case.
