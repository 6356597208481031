# A reload did not rerun a lost result that another snapshot's job used

**State:** mended. **Found by** an independent check of clients' requests against the promises.

**How it showed.** Tuesday's job used Monday's result. Both snapshots were lost and loaded again, and the job went on waiting.

**Cause.** Only the jobs that waited for the replaced snapshot were looked at.

**Fix.** Every open job is, and each lost result that the new snapshot can give is rerun.

**Test.** `a_reload_reruns_the_lost_result_that_a_job_on_another_snapshot_uses` in `crates/coordinator/src/cluster/tests/away.rs`.

**Cost.** None.

**Attempt to break it.** An independent test tried reloads after a restart, and found nothing.
