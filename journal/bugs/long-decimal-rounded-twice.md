# A long decimal is rounded twice beside a 32-bit float

**State:** mended. **Found by** a comparison of random filters with DuckDB.

**How it shows.** 16777217.000000000000000001 equals the 32-bit float 16777216, where DuckDB has 16777218. It takes over 15 digits, and a value almost halfway between two such floats.

**Cause.** The decimal [goes to 32 bits through its double](between-has-two-types.md), which is exactly halfway.

**Fix.** It is rounded from its digits, in the engine and in the reference.

**Test.** `test_a_long_decimal_is_rounded_once_beside_a_short_float` in `python/tests/test_known_jobs.py` failed before.
