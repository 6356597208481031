# `--path-to` failed at a time outside the years 0 to 9999

**State:** mended.

**Found by** an independent test of the algorithms.

**How it showed.** The rows of a timed cycle failed with "bad filter". DuckDB's infinite times were also printed as bare numbers.

**Cause.** Each step's rows are found with a filter, which had no literal for such a time.

**Fix.** A filter takes any year that is printed, and a time beyond the calendar is found by comparing it with the calendar's end. Infinite ones are printed as `infinity` and `-infinity`.

**Test.** `test_a_cycle_may_pass_through_any_time` in `python/tests/test_extremes.py`.

**Cost.** None.

**Attempt to break it.** None yet.
