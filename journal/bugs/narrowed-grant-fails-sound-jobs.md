# Closing a column fails long jobs that do not name it

**State:** open. **Found by** a check of the manual against the promises.

**How it shows.** A user had 6 MiB of queued jobs. Closing a column that none of them named failed four of twelve (P8). They can be rerun.

**Cause.** The jobs are searched under the leader's lock, so one request searches 4 MiB and fails the rest.

**The fix to try.** Hold the rest back while they are searched outside the lock. That needs a new state for jobs, also running ones, and has not been tried.

**Test.** `closing_a_column_fails_no_job_that_does_not_name_it_however_long_the_jobs_are` in `crates/coordinator/src/cluster/tests/grants.rs`, which is expected to fail.
