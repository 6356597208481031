# A 16-bit float among a frame's integers lost its fraction

**State:** mended.

**Found by** an independent test of the clients.

**How it showed.** A column of `np.float16(0.5)` and 3 loaded as 0 and 3.

**Cause.** Arrow infers integers for such a list.

**Fix.** Those values are made Python's floats first. Times of mixed types that Arrow cannot convert now raise `InvalidInput`.

**Test.** `test_a_column_of_mixed_objects_is_exact_or_refused` in `python/tests/test_extremes.py`.

**Cost.** None.

**Attempt to break it.** None yet.
