# Work that needs a long turn was stopped again and again, or never ended

**State:** mended.

**How it showed.** In the state machine, with passes whose supersteps take 30 s or more. Twenty jobs of one such superstep, each of which needs all the memory, took
three to nine times as long as one after the other, and were started up to 80 times each. Among such passes a load or an export had turns of 2 s, and did not end.

**Cause.** The [longer turn](turns-that-no-minute-holds.md) that such work earns did not hold against a claim that had ever let other work past, and in a line nearly
every claim has. A pass in the first superstep of its turn was stopped for any late claim, even one that could no longer be in time, and so was one that had passed a barrier
since it was asked to save. The pause between further turns was given to passes only.

**Fix.** A long turn holds against every claim, and in return work that has earned one is never let past a claim (`scheduler/claims.rs`). A busy pass has a few
supersteps to save. It loses its first superstep only once, and only if that gives somebody a first turn within the minute (`suspension.rs`). Loads and exports get the pause too.

**Test.** `crates/coordinator/src/cluster/tests/waits.rs`, `a_night_of_jobs_that_each_take_one_long_superstep_throws_little_away`, and in `yielding.rs`
`a_load_or_an_export_gets_its_long_turn_among_passes_that_are_slow_to_save` and `a_pass_whose_supersteps_take_seconds_is_not_stopped_just_before_it_saves`. Each
fails without the fix. `work_that_cannot_save_at_once_ends_among_more_of_its_kind` in `crowd.rs` holds the rule under random events.

In `backfill.rs`, `a_job_that_fits_once_a_node_has_returned_waits_for_the_next_layout` now has its search report a superstep. It had passed only because its two jobs
had stopped each other once each by the time it looked.

**Cost.** A line of users now waits for each one's superstep, which is its time to save. These are nights of 20 jobs of one superstep in the state machine, before and after.

| seconds a job | users, batches | one after the other, in s | the night, in s | the last user began, in s |
|---|---|---|---|---|
| 30 | 4, 20 | 600 | 4,563, 874 | 51, 61 |
| 30 | 20, 1 | 600 | 5,605, 631 | 199, 542 |
| 70 | 4, 1 | 1,400 | 4,096, 1,869 | 67, 132 |
| 70 | 20, 1 | 1,400 | 10,714, 1,461 | 199, 1,252 |
| 200 | 20, 1 | 4,000 | 25,200, 6,501 | 199, 2,135 |

**Attempt to break it.** In the state machine, 40 random nights had a load of 700 s among new users' jobs of all sizes and paces. In four, work that had lost a turn
[was kept out of free memory](lost-turn-waits-for-load.md) for minutes, which is mended. The changed test in `backfill.rs` is as strict as before: its wait and assertions
are the same, and it fails if a job that needs the returned node is refused. Without the report, the search is now rightly suspended after 50 s.
