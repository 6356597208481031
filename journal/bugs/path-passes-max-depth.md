# A path can be longer than its job's `max_depth`

**State:** open. **Found by** an independent test of an analyst's work.

**How it shows.** `temporal_reach` with a `max_depth` of 2 reaches 9 by 0, 5, 9. `--path-to 9` gives 0, 1, 5, 9. On a sample of AMLSim's, 326 of 2,237 paths were longer than their job allowed. The vertices and times of the result are right.

**Cause.** `Parents` in `crates/algorithms/src/temporal_reach.rs` keeps one parent for each vertex, that of its earliest arrival at any depth. Its child may have been reached from a later arrival of fewer steps.

**The fix to try.** Find the path with a small job that keeps to the limit, as `--path-to` does for `cycles`.

**Test.** `test_a_path_keeps_to_its_jobs_depth` in `python/tests/test_known_jobs.py` is expected to fail.
