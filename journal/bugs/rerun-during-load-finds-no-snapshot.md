# A rerun during its snapshot's load said that there is no such snapshot

**State:** mended.

**How it showed.** A job that was submitted to a load was cancelled and rerun before the load had ended. The answer was `not_found`.

**Cause.** A rerun looked only among the snapshots that have been committed.

**Fix.** While a load of that name is under way, and no whole snapshot has it, the answer is `busy` and says why. Clients repeat such a
request, the command line for two minutes, and the job is queued once the load has ended.

**Test.** `crates/coordinator/src/cluster/tests/early_jobs.rs`, `a_rerun_is_put_off_while_its_snapshot_loads`. Without the fix
the answer was `NotFound`. On a running cluster the command now exits 0, and the job is done.

**Cost.** None known.

**Attempt to break it.** Some 480 seeds of a fuzzer of the state machine mixed jobs that await loads with cancellations, reruns, removals and suspensions. None gave a job
another snapshot's answer, and no leader panicked. The command still gives up if the load lasts for over two minutes, and says to rerun the job when it has ended.
