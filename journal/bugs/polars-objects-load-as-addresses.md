# A Polars column of objects was loaded as their addresses

**State:** mended.

**Found by** an independent test of the connectors.

**How it showed.** Two accounts with one `uuid.UUID` for a device had different devices.

**Cause.** Polars gives Arrow a pointer for each object.

**Fix.** Such a column is converted from its values, as a list is. Objects that Arrow does not know are refused.

**Test.** `test_the_objects_in_a_frame_keep_their_values` in `python/tests/test_extremes.py`.

**Cost.** None for other columns.

**Attempt to break it.** About 115 frames gave no wrong value.
