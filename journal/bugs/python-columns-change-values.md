# Two kinds of column from Python changed their values

**State:** mended. **Found by** an independent test of the readers and of values.

**How it showed.** Seconds since 1970 among `datetime`s landed in 1970. A NaN in `series.array` passed every threshold.

**Cause.** Arrow takes such a number for microseconds, and keeps the NaN of an array that it does not know for pandas'.

**Fix.** Numbers among times are refused, and such an array is read as NumPy's.

**Test.** `test_numbers_among_times_are_refused_and_a_missing_number_is_null` in `python/tests/test_known_input.py`.
