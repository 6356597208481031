# Endless jobs take the memory that is kept for a short search

**State:** open. **Found by** an independent check of the promises.

**How it showed.** One user had 60 endless PageRanks on three nodes of 64 MiB. Another's search of three hops waited 30 s, until it was overdue (P51).

**Cause.** No room is kept for an express if that is over an eighth of the memory. Nor is it by a pass that starts beside long work, is alone in the queue, or resumes. Those exceptions do little harm only if the pass ends soon.

**What was tried.** Keeping the room beside long work did not end the first case, so it is the eighth that acts there. A second try had every pass of over 1,000 sweeps leave the room whenever both fit, as it starts and as it resumes.
That passed the test below. But two such jobs that just fill the memory then no longer share a pass, which `jobs_that_must_start_again_apart_keep_the_turn_that_their_pass_has_waited_for` expects. It was not run on real processes.

**Test.** `endless_jobs_leave_room_for_a_short_search_however_they_fill_the_memory` in `crates/coordinator/src/cluster/tests/waits.rs` is expected to fail.
