# `min(other.id)` named another account

**State:** mended.

**Found by** an independent test of an analyst's work.

**How it showed.** `min` and `max` of integers above 2⁵³ were floats, rounded to a multiple of 128. A job that used them kept the
wrong vertices.

**Cause.** Every value was widened to a float before it was aggregated. The reference did the same.

**Fix.** The least and the greatest have a measure of their own, whose integers are ranked as they are and stored as int64. One
that would have to round a decimal failed the job, until [decimals were kept too](../exact-sums.md).

**Test.** `python/tests/test_extremes.py`, `test_the_least_and_the_greatest_of_integers_are_those_integers`, and
`the_least_and_the_greatest_of_integers_are_exact` in `crates/format`.

**Cost.** `sum(x)` and `max(x)` together evaluate `x` twice. Such columns change from double to int64.

**Attempt to break it.** It was among [the fixes to results](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
