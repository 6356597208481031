# A renamed Iceberg column had a dropped one's values

**State:** mended.

**Found by** an independent test of the clients and connectors.

**How it showed.** After `add_files`, `amount` was dropped and `amount_eur` renamed to it. The dropped values were loaded.

**Cause.** The mapping then has both names for one field, and the first of the file's columns was taken.

**Fix.** A file of which two columns are mapped to one is refused.

**Test.** `python/tests/test_lake_layouts.py`, `test_two_columns_of_an_adopted_file_are_not_taken_for_one`.

**Cost.** Such a table needs its mapping corrected, or those files rewritten.

**Attempt to break it.** None yet.
