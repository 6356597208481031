# A pair outside `where` failed a weighted `pagerank`

**State:** mended, unless a job that has the pair shares the walk.

**Found by** an independent test of the algorithms.

**How it showed.** Two rows of 1e308 between vertices that the job left out failed it.

**Cause.** A pair's sum stops at the largest float, and the search for such sums went over all edges.

**Fix.** Where some sum has stopped, the job fails only if a degree in its own graph comes to the largest float too.

**Test.** `test_a_weight_beyond_any_float_fails_only_the_ranks_that_need_it` in `python/tests/test_extremes.py`.

**Cost.** One more barrier, only where a sum has stopped.

**Attempt to break it.** It found that jobs which share a walk still fail together, since a walk has no way to fail one lane. The second case of `test_another_jobs_heavy_edge_leaves_the_ranks_alone` is expected to fail.
It also found [ranks that were NaN](shared-weighted-pagerank-is-nan.md).
