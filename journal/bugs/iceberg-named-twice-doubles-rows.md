# An Iceberg table that was named twice had its rows twice

**State:** mended.

**Found by** an independent test of the clients and connectors.

**How it showed.** A table was given as its folder and as its metadata.

**Cause.** Tables were told apart by the path that named them.

**Fix.** They are told apart by their folders. Two versions of one are refused.

**Test.** `python/tests/test_lake_layouts.py`, `test_a_table_that_is_named_in_two_ways_is_read_once`.

**Cost.** None.

**Attempt to break it.** None yet.
