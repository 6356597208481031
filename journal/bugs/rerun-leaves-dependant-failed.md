# A rerun of a batch during its load left a dependent job failed

**State:** mended.

**How it showed.** In [the second check](../promise-checks.md#the-check-of-803a803d), of faf19f1. A job that another uses was cancelled while their snapshot loaded.
`rerun --batch` exited 0 and the first job was done, but the other had failed.

**Cause.** The dependent job stayed queued until the load ended, so the command did not list it. It failed just before the rerun was accepted.

**Fix.** A job fails as soon as one that it uses has ended without a result, during a load as at any other time.

**Test.** `crates/coordinator/src/cluster/tests/early_jobs.rs`, `jobs_that_use_a_cancelled_one_fail_at_once_even_while_their_snapshot_loads`. Without the
fix they stayed queued.

**Cost.** None known.

**Attempt to break it.** The [same random events](rerun-during-load-finds-no-snapshot.md) included chains of jobs that use each other, and left none waiting. A job that is
submitted to the load after the one that it uses was cancelled still fails only when its snapshot can be read. It is in another batch, so no rerun of a batch misses it.
