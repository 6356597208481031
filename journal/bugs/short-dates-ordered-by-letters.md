# Dates such as `31-08-22` are ordered by their letters

**State:** open. **Found by** reading the code.

**How it shows.** `opened < '01-09-22'` does not keep `31-08-22`, and gives no warning.

**Cause.** [The check of formatted values](formatted-values-ordered-by-letters.md) spares this form, since it may be a bank's sort code.

**The fix to try.** Fail where the letters disagree with some reading as dates, as for `31.08.22`. Sort codes are seldom put in order, and `=` and `IN` would still serve.

**Test.** `test_dates_with_short_years_are_not_ordered_by_letters` in `python/tests/test_known_input.py` is expected to fail.
