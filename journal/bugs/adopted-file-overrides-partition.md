# An adopted file's column overrode its Iceberg partition

**State:** mended.

**Found by** an independent test of the connectors.

**How it showed.** A file without field ids had a column named as the identity partition. Its values were read, where Spark gives
the partition's.

**Cause.** A partition only filled the columns that a file lacked.

**Fix.** A column that is found only by name is not read if the file's partition gives it.

**Test.** `python/tests/test_lake_layouts.py`, `test_a_partition_goes_before_an_adopted_files_own_column`.

**Cost.** None.

**Attempt to break it.** It was among [the fixes to input](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
