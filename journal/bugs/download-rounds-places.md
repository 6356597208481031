# Downloads and exports rounded a decimal's places

**State:** mended. **Found by** an independent test of the readers and of values.

**How it showed.** A `DECIMAL(10,4)` of 1.2345 that was loaded with `--type 'fee=decimal(18,2)'` came out as 1.23. An unsampled 0.000000000123 in a large CSV file of long amounts came out as 0.

**Cause.** The writer checked only the digits before the point, and Arrow's cast rounds. The load read no digits of a short decimal, and so never checked the chosen places.

**Fix.** Both check the places.

**Test.** `test_a_chosen_decimal_with_too_few_places_is_refused` in `python/tests/test_known_input.py`.
