# A Delta `char(n)` was not padded

**State:** mended.

**Found by** an independent test of the connectors.

**How it showed.** A value that was stored as `ab` did not equal one that was stored with its spaces. Spark reads both padded.

**Cause.** The width is only in the field's metadata, which was not read.

**Fix.** Values and partitions are padded as they are read.

**Test.** `test_a_char_is_padded` in `python/tests/test_lake_types.py`.

**Cost.** Such a column is decoded by the load, and not on its first use.
