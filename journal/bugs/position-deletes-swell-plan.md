# Iceberg's deletes by position swelled the plan

**State:** mended.

**Found by** an independent test of the connectors.

**How it showed.** With 5,000 data files and 250 files of deletes, nodes took twice their limit of 256 MiB, the coordinator 2.5
GiB, and the load failed.

**Cause.** Every data file was paired with every file of positions in its partition.

**Fix.** The plan reads each such file once, and pairs it with the files that it names. More than 200,000 true pairs are refused.

**Test.** `python/tests/test_lake.py`, `test_a_file_of_positions_is_paired_only_with_the_files_that_it_names`.

**Cost.** Planning reads those files. A table beyond the bound must be compacted.

**Attempt to break it.** It was among [the fixes to input](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
