# One more file made 32-bit floats doubles

**State:** mended.

**Found by** an independent test of an analyst's work.

**How it showed.** Beside a file with the integer 0, `risk >= 0.7` lost every account whose 32-bit risk was 0.7.

**Cause.** A column had 32 bits only if every file said so.

**Fix.** Only declared doubles or `--type` widen it. A value of another file that 32 bits cannot hold is refused, and never
rounded.

**Test.** `crates/tables/tests/tables/arrangements.rs`, `floats_of_32_bits_stay_so_beside_values_that_they_hold`.

**Cost.** Text such as `0.1` beside such a column needs `--type`.

**Attempt to break it.** It was among [the fixes to input](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
