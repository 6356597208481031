# A Delta column was NULL where a file spelled it in other capitals

**State:** mended.

**Found by** an independent test of the connectors.

**How it showed.** After `CONVERT TO DELTA`, files had `Amount` and the table `amount`. Their values were NULL, and `--edge-where`
dropped their rows.

**Cause.** Names were matched exactly, and a miss counted as a dropped column.

**Fix.** A name that has no exact match is matched without capitals, as are the keys of partitions. Two such matches are refused.
Iceberg's mapping of names does heed capitals, so there such a file is refused.

**Test.** `python/tests/test_lake_layouts.py`, `test_a_delta_file_may_spell_a_column_in_other_capitals`.

**Cost.** An adopted Iceberg file in other capitals needs that spelling in the table's mapping.

**Attempt to break it.** It was among [the fixes to input](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
