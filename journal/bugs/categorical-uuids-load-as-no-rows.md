# A frame of categorical UUIDs loaded as an empty graph

**State:** mended. **Found by** a check of the faults that had no test.

**How it showed.** A pandas frame whose `src` and `dst` were both a `Categorical` of `uuid.UUID` loaded with no error, as a snapshot with no vertices and no edges. Beside an ordinary column, such a one raised a bare `OSError`.

**Cause.** Arrow makes it a dictionary of its extension type `uuid`, and pyarrow 27 writes no values of such a column to Parquet. Dictionaries of its JSON type and of pandas' periods and intervals raise an error instead.

**Fix.** `write_parquet` in `python/phantom/_tables.py` first turns such a dictionary's UUIDs into text, as a load would. Decoding the dictionary was not chosen, since that would forget that its categories are ordered.

**Test.** `test_categorical_uuids_keep_their_rows` in `python/tests/test_extremes.py`, which failed before.

**Cost.** One Python string for each category.
