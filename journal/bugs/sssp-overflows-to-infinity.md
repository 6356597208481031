# `sssp` gave an infinite distance

**State:** mended.

**Found by** an independent test of the algorithms.

**How it showed.** A job whose finite weights added up beyond a float was done, with the distance `inf`.

**Cause.** Nothing looked at the sums.

**Fix.** The job fails if a final distance is infinite, as `pagerank` does for an overflow.

**Test.** `python/tests/test_extremes.py`, `test_a_distance_beyond_any_float_fails_its_job`.

**Cost.** One barrier at the end of each job.

**Attempt to break it.** None yet.
