# Damaged input loaded in silence

**State:** mended.

**Found by** an independent check of the known issues.

**How it showed.** Rows were missing after a run of 238 zero bytes, from an emptied part, and after a Spark append that had failed
and cleaned up.

**Cause.** Each left a sign that nothing looked at.

**Fix.** Four zeros before a letter or a digit are refused. So are an empty part whose `.crc` has checksums, and on a disk a job
whose parts are all later than the `_SUCCESS` of another.

**Test.** `crates/tables/tests/tables/damage.rs`.

**Cost.** A folder whose `_SUCCESS` is not renewed, as under Spark's dynamic overwrite, is refused until that file is touched or
removed.
