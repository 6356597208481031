# Python loaded the row labels of `frame.to_dict()` as values

**State:** mended.

**Found by** an independent test of the connectors.

**How it showed.** Ids and balances were 0, 1 and 2.

**Cause.** Arrow reads a dict as its keys.

**Fix.** Such columns are joined by their labels, as pandas does. A set, a string, or a dict beside lists is refused.

**Test.** `test_the_labels_of_rows_are_not_taken_for_their_values` in `python/tests/test_extremes.py`.

**Cost.** None.

**Attempt to break it.** None yet.
