# A failed append to new partitions loads

**State:** open.

**Found by** an independent attempt to break the fixes to input.

**How it showed.** A Spark job wrote part of a new partition, failed, and removed its drafts. The table loads with that part.

**Cause.** All that is left is a partition later than `_SUCCESS`. A dynamic overwrite that succeeds leaves the same.

**Fix.** Refusing such tables was tried, and [refused sound ones](spark-dynamic-overwrite-refused.md). A failed append to a folder
that has earlier parts is refused, by any path or glob.

**Test.** `python/tests/test_unfinished.py`, which is expected to fail.

**Cost.** None.
