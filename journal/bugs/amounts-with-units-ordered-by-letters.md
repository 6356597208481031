# Amounts with a currency's letters were ordered by their letters

**State:** mended. **Found by** an independent test of the readers and of values.

**How it showed.** `900.00 USD`, `R$ 900.00`, `CHF 900` and pandas' `900 days` all passed `x >= '1000'`.

**Cause.** Only a currency's sign was looked past.

**Fix.** So is a code or a unit that a space parts from the number, except in ids.

**Test.** `test_an_amount_with_its_unit_is_not_ordered_by_letters` in `python/tests/test_known_input.py`.
