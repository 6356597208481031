# One missing date made timestamps of a frame's dates

**State:** mended.

**Found by** an independent test of the clients.

**How it showed.** With one `NaT` among a column's dates, `cycles(window=7)` meant seven seconds. No release had this.

**Cause.** `NaT` passes for a `datetime`, beside which [dates are widened](dataframe-times-are-cut.md).

**Fix.** It is made `None` first.

**Test.** `test_a_missing_date_leaves_the_others_dates` in `python/tests/test_extremes.py`.

**Cost.** None.

**Attempt to break it.** None yet.
