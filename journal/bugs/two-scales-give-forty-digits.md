# Decimals of two scales came out with 40 digits

**State:** mended.

**Found by** an independent test of the connectors.

**How it showed.** Files of `DECIMAL(38,2)` and `DECIMAL(38,4)` gave a column of `DECIMAL(40,4)`, which Polars refuses and DuckDB rounds.

**Cause.** [The column's precision](later-files-decimals-are-rounded.md) had room for whatever any file might hold.

**Fix.** It has over 38 digits only if some file has. It keeps every place and gives up digits before the point. A value that needs those fails its download or export.

**Test.** `test_files_of_two_scales_give_a_decimal_of_38_digits_or_an_error` in `python/tests/test_extremes.py`, and the tests in `crates/format/src/columns/decimal.rs`.

**Cost.** Such a value can be filtered on, and printed among a few rows, but not saved. Each value is measured once on its way out.

**Attempt to break it.** None yet.
