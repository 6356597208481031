# Decimals without a fraction overflowed their sum

**State:** mended.

**Found by** an independent test of the clients, as a fraud analyst uses them.

**How it showed.** Twenty transfers of one ether, as `DECIMAL(38, 0)` in wei, failed `degree`. With one larger transfer anywhere in the file, the job gave a decimal.

**Cause.** Such a column is held as integers if its values fit, and that it was a decimal was forgotten.

**Fix.** Its field says so, for Parquet, Delta and Iceberg, and its sum is a `DECIMAL(38, 0)`. It stays integers elsewhere, since warehouses write ids, days and counts in that type.

**Test.** `decimals_without_a_fraction_are_added_as_decimals` in `python/tests/test_amounts.py`.

**Cost.** Those sums change their type. A snapshot that was loaded earlier still gives int64s.

**Still so.** `wei * 100` in one row has 64 bits, and fails its job if it needs more.
