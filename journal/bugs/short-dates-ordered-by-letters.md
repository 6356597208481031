# Dates such as `31-08-22` are ordered by their letters

**State:** mended. **Found by** reading the code.

**How it shows.** `opened < '01-09-22'` does not keep `31-08-22`, and gives no warning.

**Cause.** [The check of formatted values](formatted-values-ordered-by-letters.md) spares this form, since it may be a bank's sort code.

**Fix.** Such a text has two more readings, with its day or its month first, and an ordering fails if either disagrees with the letters.

**Test.** `test_dates_with_short_years_are_not_ordered_by_letters` in `python/tests/test_known_input.py` failed before.

**Cost.** Two sort codes that could both be dates, such as `20-10-05` and `30-01-01`, cannot be put in order.
