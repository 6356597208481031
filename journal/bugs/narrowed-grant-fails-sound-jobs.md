# Closing a column fails long jobs that do not name it

**State:** mended. **Found by** a check of the manual against the promises.

**How it shows.** A user had 6 MiB of queued jobs. Closing a column that none of them named failed four of twelve (P8). They can be rerun.

**Cause.** The jobs are searched under the leader's lock, so one request searches 4 MiB and fails the rest.

**Fix.** A user's job is searched once, when it is submitted or a leader reads it, and keeps a hash of each name. Closing a column compares hashes, so the limit on the search has gone.
Holding jobs back while they are searched would have needed a new state, also for running ones.

**Test.** `closing_a_column_fails_no_job_that_does_not_name_it_however_long_the_jobs_are` in `crates/coordinator/src/cluster/tests/grants.rs`.

**Cost.** Eight bytes for each different name in a job. A new leader searches the open jobs of users who have no closed column too.
