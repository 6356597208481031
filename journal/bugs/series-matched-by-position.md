# Series with different labels are matched by position

**State:** mended. **Found by** an independent test of the connectors.

**How it shows.** `{"id": Series({"ann": 1, "bob": 2}), "risk": Series({"bob": 9, "cy": 0})}` gives Bob's risk to Ann. pandas would match them by label.

**Cause.** `_in_row_order` in `python/phantom/_tables.py` [refuses only the same labels in another order](python-columns-that-are-no-lists.md).

**Fix.** Series whose labels differ are refused.

**Test.** `test_series_with_other_labels_are_not_matched_by_position` in `python/tests/test_known_input.py` failed before.
