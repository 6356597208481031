# `NaT` among integers made floats of them

**State:** mended.

**Found by** an independent test of the connectors.

**How it showed.** 2^60 + 1 beside `pd.NaT` in a column of objects was rounded.

**Cause.** A column that had been cleaned went back into its frame in NumPy's types, which have no missing integer.

**Fix.** It goes back as an Arrow array.

**Test.** `test_the_objects_in_a_frame_keep_their_values` in `python/tests/test_extremes.py`.

**Cost.** None.

**Attempt to break it.** About 115 frames gave no wrong value.
