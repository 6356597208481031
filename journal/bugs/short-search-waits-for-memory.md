# Endless jobs took the memory that is kept for a short search

**State:** mended. **Found by** an independent check of the promises.

**How it showed.** One user had 60 endless PageRanks on three nodes of 64 MiB. Another's search of three hops waited 30 s, until it was overdue (P51).

**Cause.** No room was kept for an express if that was over an eighth of the memory. Nor was it by a pass that started beside long work, was alone in the queue, or resumed. Those exceptions do little harm only if the pass ends soon.

**Fix.** A pass that is formed for a job of over 1,000 sweeps, or resumes with one, leaves the room whenever the memory holds both. The same search then started at once.
It still waits for a turn beside a job that leaves no such room even alone, and beside shorter jobs if the room is over an eighth of the memory.

**Test.** `endless_jobs_leave_room_for_a_short_search_however_they_fill_the_memory` in `crates/coordinator/src/cluster/tests/waits.rs`.

`jobs_that_must_start_again_apart_keep_the_turn_that_their_pass_has_waited_for` needs two endless jobs in one pass, and gave them just enough memory. It now adds the search's room, and also asserts that the two no longer fit together later.

**Cost.** In scarce memory fewer very long jobs share a pass, and two that would just fit side by side take turns.

**Attempt to break it.** It found that [a short first job undoes it](short-first-job-takes-room-of-search.md), which is open.
