# Missing amounts passed every threshold

**State:** mended.

**Found by** an independent test of the clients, as a fraud analyst uses them.

**How it showed.** A frame with 10 large payments and 100 without an amount was loaded through NetworkX. `amount >= 10000` kept 110, and every total was NaN. Lists and NumPy arrays did the same, and so did `nan` in a CSV file.

**Cause.** pandas and NumPy mark a missing number with NaN, which in SQL is above every number. Only frames and Series had it made NULL.

**Fix.** NaN, `NA` and `NaT` are NULL in all of Python's containers. In text NaN is NULL unless `--type` asks for floats. Arrow, Polars and Parquet have a NULL of their own, so their NaN stays.

**Test.** `a_missing_amount_is_null_whatever_carries_it` in `python/tests/test_amounts.py`, and `what_was_printed_from_floats_stays_floats` in `crates/tables`.

**Cost.** A list of floats is gone through once more.
