# An empty part widened 32-bit floats

**State:** mended.

**Found by** an independent attempt to break the fixes to input.

**How it showed.** Beside an empty frame of pandas, `x >= 0.7` dropped every 0.7.

**Cause.** The doubles that a file without rows declares counted as evidence.

**Fix.** They count only if it is the table's one file.

**Test.** `crates/tables/tests/tables/arrangements.rs`.

**Cost.** None.

**Attempt to break it.** None yet.
