# The catalogue's heartbeat waited for the leader's lock, and for a large catalogue

**State:** mended.

**How it showed.** By reading, and in `kept_results_depose_leaders`: a leader that was only busy fell silent for longer than
the standbys' patience, and so did each successor.

**Cause.** The heartbeat shared its threads with tasks that block on the leader's lock. Decoding the log, encoding a
compaction and copying the contents were each one step.

**Fix.** The store has a thread of its own. Those three steps go a frame or a thousand names at a time, with heartbeats
between. So that a leader which is stuck is still replaced, heartbeats stop once its ticks have stopped for three failure
timeouts.

**Test.** `crates/catalogue/tests/leadership.rs`, `heartbeats_go_on_while_the_coordinators_threads_are_blocked`, which fails
on a shared runtime, and `a_leader_whose_coordinator_is_slow_stays_and_one_whose_coordinator_is_stuck_is_replaced`. The
heartbeats between frames depend on real time, and have no test of their own.

**Cost.** One thread. A leader whose state machine is stuck, while its process runs, is replaced after 28 s instead of 4.

**Attempt to break it.** A real etcd was filled with 28,000 large jobs, in 155 MiB, at a failure timeout of 4 s on a busy host. No leader fell meanwhile. In each of three
failovers a successor was answering within 10 s and stayed, although in one of them two attempts to take the lead failed first.
