# Two schemas of one Iceberg snapshot passed for one version

**State:** mended.

**Found by** an independent test of the clients.

**How it showed.** A table was named by two files of metadata, between which its columns had been renamed. The first was loaded in silence.

**Cause.** Only the snapshots' ids were compared.

**Fix.** The columns are too, and the load is refused.

**Test.** `test_a_table_that_is_named_in_two_ways_is_read_once` in `python/tests/test_lake_layouts.py`.

**Cost.** None.

**Attempt to break it.** None yet.
