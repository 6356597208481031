# A user who loaded the same files could take over another's waiting jobs

**State:** mended.

**How it showed.** In the state machine, in the attempt to break [the taking of names](squatted-name-fails-load.md). After a change of
leader, a user asked for the operator's name and files before the operator's command had asked again. The jobs that awaited the
operator's load then awaited hers, and all failed when the operator took the name back. She could as well have cancelled her load.
`rerun` likewise put a job on another user's snapshot of the same name and files, without `--loaded-by`.

**Cause.** Jobs follow a name to a later load or snapshot if its input has the same fingerprint, whoever loaded it.

**Fix.** The fingerprint of a user's load includes the user.

**Test.** `crates/coordinator/src/cluster/tests/identity.rs`,
`after_a_change_of_leader_no_user_takes_over_the_jobs_that_await_anothers_load` and
`a_job_is_not_rerun_on_a_snapshot_that_another_user_loaded`. Both failed before.

**Cost.** If the operator loads again what a user had loaded, that user's jobs must be submitted again and cannot be rerun. So must
jobs that awaited a user's load across the upgrade, or whose snapshot she loaded before it and again after it. No record changes its form.

**Attempt to break it.** On a running cluster the same files were loaded again. Jobs were rerun, by their user or by the operator, if the loader was the same, and were refused if not.
The operator's snapshot of faf19f1 still passed its jobs on, and a user's did not, as the cost says. Jobs of 9fc7536 were rerun on their own snapshots.
