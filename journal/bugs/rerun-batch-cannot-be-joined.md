# A batch that was rerun on a reloaded snapshot could not be joined

**State:** mended, unless the second load placed the vertices differently, as on another number of shards.

**Found by** an independent test of an analyst's work.

**How it showed.** A snapshot was removed and loaded again unchanged, and `rerun` finished its batch. `export --join` was then
refused for good.

**Cause.** Only the jobs that were rerun moved to the new snapshot, and a join wanted one.

**Fix.** A join takes loads of the same input too. Rows are joined by position, so each node first compares a shard's ids and keys
in all of them, and fails the export if they differ.

**Test.** `python/tests/test_export.py`, `test_results_on_two_loads_of_one_input_are_joined_by_vertex`, and
`a_batch_that_was_finished_on_a_reloaded_snapshot_is_exported` in `tests/cluster`.

**Cost.** Such an export reads each shard's ids twice.

**Attempt to break it.** None yet.

**Still open.** If a node is added between the two loads, the join is refused. The fix to try is to join such results by id, as `uses` does.
`test_results_are_joined_though_the_cluster_grew_between_two_loads` in `python/tests/test_known_jobs.py` is expected to fail.
