# A NetworkX graph lost its nanoseconds

**State:** mended.

**Found by** an independent test of an analyst's work.

**How it showed.** Two payments 500 ns apart tied, and `temporal_reach` missed an account. The frame that the graph was made of
was refused, as it should be.

**Cause.** Arrow reads a list of pandas' times as Python's, which have microseconds.

**Fix.** A list with any nanoseconds is given that unit, in a graph or in a dict of columns. So is one of durations.

**Test.** `python/tests/test_extremes.py`, `test_nanoseconds_are_refused_however_they_come`.

**Cost.** One more pass over each list.

**Attempt to break it.** It was among [the fixes to results](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
