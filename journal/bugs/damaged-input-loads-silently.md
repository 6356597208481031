# Damaged input loaded in silence

**State:** mended, apart from a failed append that leaves no sign.

**Found by** an independent check of the known issues.

**How it showed.** Rows were missing after a run of 238 zero bytes, from an emptied part, and after a Spark append that had failed
and cleaned up.

**Cause.** Each left a sign that nothing looked at.

**Fix.** Four zeros before a letter or a digit are refused. So are an empty part whose `.crc` has checksums, and on a disk a
folder with one job's parts from before `_SUCCESS` and only later ones of another.

**Test.** `crates/tables/tests/tables/damage.rs`.

**Cost.** A slow copy of such a folder may be refused until that file is touched.

**Attempt to break it.** It was among [the fixes to input](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
