# A weighted `pagerank` that shared its walk gave NaN

**State:** mended.

**Found by** an independent test of the fixes to values.

**How it showed.** A job whose `where` left out the head of an edge of 1e160, beside one of 1e-160, was done with every rank NaN. Alone it was right.

**Cause.** Infinity reached a vertex that only another lane had, and was multiplied by zero there. The dangling sum spread the NaN.

**Fix.** Zero is selected for a lane that lacks the vertex.

**Test.** `test_another_jobs_heavy_edge_leaves_the_ranks_alone` in `python/tests/test_extremes.py`.

**Cost.** A selection in place of a product, for each lane of each vertex. It was not timed.

**Attempt to break it.** None yet.
