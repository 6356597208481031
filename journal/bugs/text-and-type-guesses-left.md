# Three guesses were left in the readers

**State:** mended.

**Found by** an independent check of the known issues.

**How it showed.** Periods of months and of days shared a column. The code `12E3` became 12000. `ann bob<TAB>5` was an edge to
`5`.

**Cause.** Only durations had units, only ids were doubted for a bare exponent, and a tab always went before a space.

**Fix.** Periods have units that must agree. The other two are refused with the flag that settles them.

**Test.** `crates/tables/tests/tables/numbers.rs`, and `python/tests/test_spec.py`, `test_periods_of_two_lengths_are_refused`.

**Cost.** Such files need `--type` or `--delimiter`.

**Attempt to break it.** It was among [the fixes to input](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
