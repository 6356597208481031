# A batch that was finished on a reloaded snapshot could not be exported

**State:** mended.

**How it showed.** One job of a batch was done when its snapshot was loaded again, and `rerun --batch` moved the others to the new one. `export --batch`
then wrote nothing: "the jobs of one export must be on one snapshot". A job that used the first failed with "which is on another snapshot", at every rerun.

**Cause.** One export follows the shards of one snapshot, and the command sent all the jobs that had ended in one request. `rerun` leaves a job that has its result where it is.

**Fix.** Without `--join`, the command halves a request that is refused for this reason, until each part is on one snapshot. The dependant's error says to submit
both jobs again. It [still cannot run](rerun-strands-dependant.md) where it is: the rows of a result line up with the shards of its own snapshot, and to queue the used job again would give up a result that was
confirmed as saved. For the same reason `--join` is still refused.

**Test.** `tests/cluster/exports.rs`, `a_batch_that_was_finished_on_a_reloaded_snapshot_is_exported`.

**Cost.** Such a batch takes more requests, at worst two for each job.

**Attempt to break it.** The test fails on the earlier build, and passes as merged with the check of a job's `submitted_at`, which each half takes from its own first job. Reading the command found no job that is skipped or
exported twice. The dependant that cannot run breaks a promise, and is now [an open bug](rerun-strands-dependant.md).
