# A Delta `char(n)` was not padded

**State:** mended.

**Found by** an independent test of the connectors.

**How it showed.** A value that is stored as `ab` did not equal one that is stored with its spaces, and `kind = 'ACH'` missed every row that Spark had written to a `char(4)`.

**Cause.** The width is only in the field's metadata, which was not read. Padding only the values was tried and undone, since literals then missed them.

**Fix.** Values are padded, and their field says so. Beside a literal or another such column, neither side's last spaces count (`crates/filter/src/padding.rs`). The reference does the same.

**Test.** `test_a_char_is_padded` and the test after it in `python/tests/test_lake_types.py`.

**Cost.** One more flag in a stored field. Such a column is decoded at the load, and copied once for each comparison.

**Attempt to break it.** It found that padded ids matched no literal, and split vertices. [An id now has no padding](char-ids-keep-their-padding.md).
