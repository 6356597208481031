# A rerun that waited for its snapshot's load failed when the leader changed

**State:** mended.

**How it showed.** In [the second check](../promise-checks.md#the-check-of-803a803d), of faf19f1. The command said that there is no such snapshot. The load then succeeded, and the
jobs stayed cancelled.

**Cause.** A new leader knows of a load only once its client has asked again.

**Fix.** For a job that awaited an earlier leader's load, the answer is `busy` during the five minutes in which that load may be asked for again.

**Test.** `crates/coordinator/src/cluster/tests/early_jobs.rs`, `a_new_leader_puts_a_rerun_off_for_as_long_as_the_load_may_be_asked_for_again`. Without the
fix the answer was `NotFound`.

**Cost.** In those minutes the rerun of a job whose load had failed waits, where it used to be refused at once.

**Attempt to break it.** The [same random events](rerun-during-load-finds-no-snapshot.md) included changes of leader during loads, and found nothing. The five minutes do not begin again
when a client asks, and a snapshot that has been committed is used at once.
