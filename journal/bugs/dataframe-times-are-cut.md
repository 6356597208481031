# A frame's column of objects lost parts of its times

**State:** mended.

**Found by** an attempt to break the fixes.

**How it showed.** It lost the time of day if a date came first, and nanoseconds always.

**Cause.** [The conversion of lists](networkx-drops-nanoseconds.md) was not applied to frames.

**Fix.** It is.

**Test.** `python/tests/test_extremes.py`, `test_nanoseconds_are_refused_however_they_come`.

**Cost.** One more pass over each column of objects.

**Attempt to break it.** An independent test of the clients found [missing-date-turns-days-into-seconds](missing-date-turns-days-into-seconds.md).
