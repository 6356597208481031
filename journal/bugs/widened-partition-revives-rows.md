# Deleted Iceberg rows came back after a partition was widened

**State:** mended.

**Found by** an independent test of the connectors.

**How it showed.** A partition column was widened from int to long, or from float to double. Deletes that were written afterwards
were not applied to older files, and the load succeeded.

**Cause.** Deletes were paired with data by partition values in the type that each manifest was written with.

**Fix.** Values are promoted to one type before they are compared.

**Test.** `python/tests/test_lake.py`, `test_deletes_reach_the_files_from_before_a_partition_was_widened`.

**Cost.** None.

**Attempt to break it.** It was among [the fixes to input](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
