# Polars' integers of 128 bits were loaded as bytes

**State:** mended.

**Found by** an independent test of the connectors.

**How it showed.** A property of 300 came out as 16 bytes, and ids as strings of NULs, with no warning.

**Cause.** Parquet has no such type. Only Arrow's own schema in the footer says what the bytes mean.

**Fix.** Such a column is of a type that cannot be held. As a property it is left out with a warning, and as ids or an edge column it is refused.

**Test.** `test_an_integer_of_128_bits_is_not_taken_for_bytes` in `python/tests/test_extremes.py`.

**Cost.** It must be cast to `Int64` or to a decimal to be loaded.

**Attempt to break it.** None yet.
