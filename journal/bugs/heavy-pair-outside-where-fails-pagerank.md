# A pair outside `where` failed a weighted `pagerank`

**State:** mended.

**Found by** an independent test of the algorithms.

**How it showed.** Two rows of 1e308 between vertices that the job left out failed it.

**Cause.** A pair's sum stops at the largest float, and the search for such sums went over all edges.

**Fix.** Where some sum has stopped, the job fails only if a degree in its own graph comes to the largest float too.

**Test.** `test_a_weight_beyond_any_float_fails_only_the_ranks_that_need_it` in `python/tests/test_extremes.py`.

**Cost.** One more barrier, only where a sum has stopped. Jobs that share a walk still fail together.

**Attempt to break it.** None yet.
