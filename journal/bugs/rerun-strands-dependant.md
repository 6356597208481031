# A job that is rerun on a reloaded snapshot cannot use a result on the old one

**State:** mended, by [the join across snapshots](../aggregates.md#results-of-other-snapshots).

**How it showed.** One job was done when its snapshot was removed and loaded again from the same input. `rerun` moved a job that `uses` it to the new snapshot, where it failed with
"which is on another snapshot". The used job has not failed and its result can be read, so that breaks P7. No answer is wrong and nothing is lost.

**Cause.** A result is stored by the shards and indices of its own snapshot, and a filter reads it by those. `rerun` leaves a job that has its result where it is.

**What was tried.** The error [says what to do](rerun-on-reloaded-snapshot-splits-batch.md). Three mends were weighed, and the last was built later.

- To read the old result by the new indices is wrong as soon as the cluster has another size, since the same input then gives other shards.
- To queue the used job again gives up a result that was confirmed as saved, and whose old snapshot may be beyond repair.
- To match the rows by id would be right, since a result keeps its snapshot's ids. That is a join between the shards of two snapshots.

**Test.** `crates/coordinator/src/cluster/tests/uses.rs`, `a_job_that_is_rerun_on_a_reloaded_snapshot_still_reads_the_result_that_it_uses`, was expected to fail until then.

**Cost.** Both jobs had to be submitted again.
