# Some turns cannot be had within a minute

**State:** closed, because the turn within a minute is no longer promised. [One rule for turns](../one-rule-for-turns.md) has what took its place.

**How it showed.** In the state machine, in two ways. Of 40 users whose jobs each need all the memory, the last have no turn within a minute. And beside a load
of 500 s that keeps nothing, visitors who need all the memory have their turns in time at first, and then wait for minutes.

**Cause.** In both, [the two promises](every-wait-ends.md) exclude each other.

*The line.* If no two of N users' jobs fit together, their turns follow one another. A turn that is of any use ends with a checkpoint, which takes s seconds, so the
last begins no sooner than after (N − 1) × s. That passes a minute plus s for any N over 2 + 60 / s, whatever the schedule.

*Work that keeps nothing.* Suppose that work needs T seconds on end before it has anything to keep, and that a job which does not fit beside it comes just after each of its
starts. Either it is stopped every time and never ends, or one such job waits for nearly T. That is the time that it takes to save, but it is not bounded.

Neither argument covers all that is late. Between 19 and 32 users a schedule exists if a turn costs nothing but its checkpoint, and the second holds only because a load saves nothing after its
reading, and a pass nothing within a superstep.

The late turns that [random events in very little memory](rebuilt-layout-leaves-no-room.md) found are of neither kind. One of them was [a third case](overdue-passes-delay-first-turn.md), which is mended.

Two more cases are late. *A stream with no time to spare.* If newcomers come as quickly as they can have the shortest turn and save, each turn of a suspended pass delays all who follow, and without those turns it never ends.
With s = 10 and one every 12 s, the longest wait is 75 s beside one such pass, and 60 s beside none. *Builds.* The building of a layout is never suspended, and in scarce memory a newcomer waits for those of other snapshots as well as for her own.
During [a contest](snapshots-drop-each-others-layouts.md) she does so whenever her own would take over a quarter of the free memory. Stopping builds was not tried: a build keeps nothing, so the second argument holds for it too.

**What was tried.** Most of what comes before those bounds is mended: [the line](batch-users-wait-in-line.md), [loads and exports](loads-and-exports-never-yield.md) and
[passes](pass-that-does-not-save-holds-on.md). With s = 2 the scheduler served 14 users in time where the bound allows 32, because a turn computed for at least 2 s, and a
line must stand still for 10 s first. Without those, every night in scarce memory would begin by suspending its passes. Stopping passes unsaved, so that each user of a long line at least begins,
[made nights several times as long](long-turns-cut-short.md), and such a turn is of no use. Shorter turns for every line and an earlier hurry were tried, as below, and not kept: none serves 32, and those that serve more than 16 double a night of short jobs.
Work that keeps nothing yields to three first turns, or until it has lost
two minutes to them. More would [multiply the length of the nightly load](users-delay-nightly-load.md). A load keeps what it has read, and saving its later steps would shorten T but not bound it.

These are nights of the state machine, in seconds. Each user has one job that needs all the memory, and saving and restoring take 2 s each.

| shortest turn, standstill | users served in time | 20 jobs of 3 s | 40 of 3 s | 20 of 8 s | 20 of 25 s |
|---|---|---|---|---|---|
| 2 s, 10 s | 14 | 60 | 120 | 248 | 684 |
| 2 s, none | 16 | 60 | 120 | 268 | 688 |
| 1 s, 10 s | 18 | 72 | 240 | 272 | 704 |
| 1 s, 2 s | 21 | 72 | 256 | 292 | 708 |
| 1 ms, none | 13 | 72 | 256 | 280 | 676 |
| as short as the line needs, 10 s (as it is) | 18 | 60 | 120 | 248 | 688 |

**What was mended since.** The first turn of a pass is now as much shorter than 2 s as the line needs, but only if all who can still be in time then are (`short_turn` in `coordinator/src/scheduler/claims.rs`).
A line that is in time anyway, or late anyway, keeps its turns, so the nights above are not doubled. Of 14 nights of 4 to 40 users, two took 4 s longer and the rest the same. The pass still stops only at a checkpoint that has taken it forward.
Loads, exports, expresses and resumed passes keep their 2 s.

The quicker checkpoints are, the more that gains. With checkpoints of 0.3 s the state machine serves 160 users in time, where it served 23. On two real nodes of 64 MiB, the last of 40 users whose jobs each need all
the memory began after 58 s, and after 103 s before. With s = 2 it serves 18, because that rig takes a second more to start and stop a pass. Skipping the standstill at the last moment served no more than 18 there, and was not kept.

**Test.** `a_line_has_shorter_turns_if_all_are_then_in_time` and `with_quick_checkpoints_a_hundred_users_have_a_turn_in_time` fail without the shorter turns, and the test after those fails if every long line has them.
All are in `crates/coordinator/src/cluster/tests/holdups.rs`. There `so_has_one_whose_checkpoints_alone_take_more_than_a_minute`, and in `yielding.rs`
`a_load_that_keeps_nothing_ends_although_every_visitor_gets_a_turn_in_time`, are expected to fail. So are `so_it_is_beside_a_suspended_pass` in `holdups.rs`, and
`a_newcomer_does_not_wait_for_a_long_build_in_scarce_memory_either` in `contest.rs`.

**Cost.** Only time. More memory ends them all, and the operator can cancel a load.

**Attempt to break it.** The shorter first turns held. On two real nodes of 64 MiB, the last of 40 users whose jobs each need all the memory began after 56 s, and after 101 s without them. No job failed, and the short turns took
their passes forward by 30 supersteps or more. In one run the last eight jobs were left to end, after one to three suspensions each, and their results equalled the reference's. The length of that night was not compared.
No turn of no length was seen there. A pass is asked for a checkpoint at the end of its turn, and that does not shorten the 8 s that it has to answer. The attempt found the late stream and the builds that are described above.
