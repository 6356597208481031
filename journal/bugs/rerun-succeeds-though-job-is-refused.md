# `rerun` exits with 0 though a closed column fails the job at once

**State:** mended. **Found by** a check of the faults that had no test.

**How it shows.** A user reruns a job after a column that it reads has been closed to her. The command prints the job as failed, with the reason, and exits with 0 (P62).

**Cause.** `rerun` in `src/commands/jobs.rs` prints the jobs that the leader returns, and does not look at their states.

**Fix.** It prints the jobs, and exits with 1 if any has failed without starting.

**Test.** `test_a_rerun_that_is_refused_at_once_exits_with_a_failure` in `python/tests/test_known_access.py`.

**Cost.** None.
