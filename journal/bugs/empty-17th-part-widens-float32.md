# An empty part widened floats if it was the last of 17

**State:** mended.

**Found by** an independent test of the connectors.

**How it showed.** `risk >= 0.7` kept no row of 32-bit floats.

**Cause.** Files are surveyed 16 at a time, and the last one was taken for its table's only file.

**Fix.** All of the table's files are counted.

**Test.** `an_empty_part_of_doubles_counts_for_nothing_wherever_it_comes` in `crates/tables/tests/tables/decimals.rs`.

**Cost.** None.

**Attempt to break it.** None yet.
