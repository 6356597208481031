# A pair outside `where` failed a weighted `pagerank`

**State:** mended.

**Found by** an independent test of the algorithms.

**How it showed.** Two rows of 1e308 between vertices that the job left out failed it.

**Cause.** A pair's sum stops at the largest float, and the search for such sums went over all edges.

**Fix.** Where some sum has stopped, the job fails only if a degree in its own graph comes to the largest float too. Each lane of a walk has its own scale and its own
greatest degree, and the barrier that joins those is replayed. So a lane fails by itself, and at the same point in every attempt.

**Test.** In `python/tests/test_extremes.py`: `test_a_weight_beyond_any_float_fails_only_the_ranks_that_need_it`, `test_another_jobs_heavy_edge_leaves_the_ranks_alone` and
`test_weights_beyond_a_float_fail_only_the_window_that_has_them`.

**Cost.** One more barrier, only where a sum has stopped.

**Attempt to break it.** The first fix failed a whole walk, and with it every job that shared it. The attempt found that, and also [ranks that were NaN](shared-weighted-pagerank-is-nan.md).
