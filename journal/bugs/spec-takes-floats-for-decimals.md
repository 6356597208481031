# A spec took doubles for decimals

**State:** mended.

**Found by** an independent test of an analyst's work.

**How it showed.** `amount` was a decimal in one table and a double in another. The doubles were computed with as decimals, so
filters kept other rows, and a NaN failed jobs.

**Cause.** The united plan kept the column of digits if any table had one.

**Fix.** A column is judged once, on the evidence of [all tables](spec-splits-vertices.md).

**Test.** `crates/tables/tests/tables/arrangements.rs`, `every_arrangement_of_some_files_gives_the_same_graph`.

**Cost.** None.

**Attempt to break it.** It was among [the fixes to input](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
