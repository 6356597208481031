# A dict's columns lost their times, or were matched by position

**State:** mended.

**Found by** an independent test of the connectors.

**How it showed.** A generator or a `dict.values()` of dates and times lost the times. A dict of pandas Series, of which one had been sorted, gave each row another's value.

**Cause.** Only lists and tuples were looked through before Arrow read them, and Arrow ignores a Series' labels.

**Fix.** Such a column is made a list first. Series that have the same labels in different orders are refused, since pandas would match them by label and Arrow by position. Those with other labels are still matched by position.

**Test.** `test_a_column_that_is_no_list_keeps_its_times` and the test after it in `python/tests/test_extremes.py`.

**Cost.** A program that meant positions must give lists.

**Attempt to break it.** None yet.
