# A busy thread accepted too few of a crowd of members

**State:** mended.

**How it showed.** In the attempt to break [the turns of handshakes](handshakes-slow-supersteps.md), 1,000 members called at once on a simulated clock, while the
thread's other tasks took 10 ms at a time. A fifth of them timed out after 8 s. Without the turns all were answered in 2.5 s.

**Cause.** A busy thread grants its turns in bursts, one to each task that waits. Only one task accepts, so one connection came in with each burst.

**Fix.** Each connection that authenticates lets two more be accepted without a turn, up to 16 in a row. Strangers earn none. Accepting 16 with every turn was
tried first, and made a job about twice as slow under a flood.

**Test.** `crates/transport/src/server.rs`, `a_thread_that_is_busy_answers_many_members_who_all_call_at_once`. With a turn for each connection, 303 of its 500 were answered.

**Cost.** None known: a flood slows a job as much as before. A member that waits behind strangers on a busy thread gains nothing.

**Attempt to break it.** On the simulated clock, 1,000 members called while the thread's other tasks took 1, 10 and 30 ms at a time. As many were answered as with no turn for
accepting at all, or nearly: 876 against 914 at 30 ms, where the handshakes' own turns run out. On real processes, 4 and 12 nodes ran 64 PageRanks on six cores, and a caller behind 4,000 idle
strangers was greeted within 0.7 s. No epoch ended. No fault was found.
