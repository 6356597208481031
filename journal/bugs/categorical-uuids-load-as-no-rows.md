# A frame of categorical UUIDs loads as an empty graph

**State:** open. **Found by** a check of the faults that had no test.

**How it shows.** A pandas frame whose `src` and `dst` are both a `Categorical` of `uuid.UUID` loads with no error, as a snapshot with no vertices and no edges. Beside an ordinary column, such a one raises a bare `OSError`.

**Cause.** Arrow makes it a dictionary of its extension type `uuid`, and pyarrow 27 writes no values of such a column to Parquet. `write_parquet` in `python/phantom/_tables.py` trusts the file.

**The fix to try.** Decode such a dictionary first, and compare the file's rows with the table's. Until then, use `astype(str)`.

**Test.** `test_a_frame_of_categorical_uuids_keeps_its_rows` in `python/tests/test_known_input.py` is expected to fail.
