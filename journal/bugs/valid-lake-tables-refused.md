# Four kinds of valid lake table were refused

**State:** mended.

**Found by** an independent test of the connectors.

**How it showed.** These failed with misleading errors: Iceberg upgraded from format 1 to 3, Iceberg with its metadata elsewhere,
UUIDs stored as bare bytes, and a table partitioned by an id column.

**Cause.** Old snapshots have no sequence number. Any folder called `metadata` was taken to be in its table. The file's type went
before the table's. Ids were checked before partitions were filled in.

**Fix.** The number is filled in as 0. Paths move only if the metadata is in its usual folder. The table's type makes UUIDs. Ids
are checked after filling.

**Test.** `python/tests/test_lake_layouts.py`, its last four tests.

**Cost.** None.

**Attempt to break it.** It was among [the fixes to input](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
