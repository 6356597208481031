# PageRank with a tolerance of 0 failed on an empty subgraph

**State:** mended. **Found by** an independent test of the algorithms.

**How it showed.** The job ran 1,000 iterations, and failed with "still changed the ranks by 0.00e0". An empty subgraph should give an empty result.

**Cause.** No change is less than 0.

**Fix.** A job that has no ranks has converged after its first iteration, as it had with any other tolerance. The reference says the same.

**Test.** `python/tests/test_extremes.py`, `test_no_ranks_at_all_meet_a_tolerance_of_zero`.

**Cost.** None.

**Attempt to break it.** None yet.
