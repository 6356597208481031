# `BETWEEN` and `IN` of mixed types differed from DuckDB's

**State:** mended.

**Found by** an independent test of the connectors.

**How it showed.** With a 32-bit `risk` of 0.7, `risk BETWEEN 0.7 AND ratio` and `risk IN (0.7, 1e0)` kept the row, and DuckDB does not (P80).

**Cause.** Each limit and each member was compared by itself, as SQL's standard has it. DuckDB first gives all parts the widest type among them. The reference did as the engine did.

**Fix.** The widest float among the parts counts for all. Integers still compare exactly with doubles. A `BETWEEN` with a float for a limit is no longer taken apart to rule out files.

**Test.** `test_filters_and_verify_compare_decimals_exactly` in `python/tests/test_decimals.py`.

**Cost.** A decimal or a 32-bit column is copied for such a `BETWEEN`. A list beside floats is read twice when it is bound.

**Attempt to break it.** 1,500 random conditions over six columns of five types, 450 of them also as `edge_where`, gave DuckDB's rows and passed `verify`. Of the first 500, 58 differed before.
One difference is left, in any comparison: a decimal of over 15 digits goes to 32 bits through its double, so 16777217.000000000000000001 is rounded down, and in DuckDB up.
