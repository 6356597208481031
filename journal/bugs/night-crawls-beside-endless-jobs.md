# A night of short jobs crawls beside endless ones that leave it no memory

**State:** open. **Found by** [an independent check of the promises](../promise-checks.md#work-that-the-last-check-saw-no-end-of).

**How it shows.** One night's 60 PageRanks had not begun after 288 s. Run again beside 20 endless jobs, that night took 141 s in 128 MiB, and 825 s in 72 MiB, where nothing fits beside them. So the wait ends (P50), but the shares are uneven.
In the state machine, 30 jobs of 2 s take 1,911 s.

**Cause.** The night gets one short pass in each turn, and the endless jobs then have 30 s or more.

**The fix to try.** Let a turn last for as long as the other user's did, however many passes that is.

**Test.** `a_night_of_short_jobs_has_its_share_beside_endless_ones_that_leave_no_room` in `crates/coordinator/src/cluster/tests/holdups.rs` is expected to fail.
