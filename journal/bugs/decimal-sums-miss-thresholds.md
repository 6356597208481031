# Sums of money missed exact thresholds

**State:** mended.

**Found by** an independent test of ordinary exports.

**How it showed.** Of 1,000 accounts that each took exactly 10,000.00, a job that used `degree` and asked for `in_sum >= 10000` kept 993.

**Cause.** Integers and decimals were made doubles before they were added. The reference did the same.

**Fix.** They are [added exactly](../exact-sums.md), stored as int64 or `DECIMAL(38, s)`, and read as such by later jobs.

**Test.** `python/tests/test_values.py`, and `an_exact_sum_overflows_only_if_its_total_does_not_fit` in `crates/format`.

**Cost.** Those columns change their type. A sum of integers beyond int64 fails, where it was rounded.
