# A point between thousands shrank amounts

**State:** mended.

**Found by** an independent test of the connectors.

**How it showed.** In a file with semicolons and decimal commas, `1.200` and `35.000` loaded as 1.2 and 35.

**Cause.** Only ids were doubted for that.

**Fix.** A column whose every point may part thousands is refused, if its file shows signs of a writer who does that.

**Test.** `crates/tables/tests/tables/numbers.rs`, `a_point_that_may_part_thousands_is_refused`.

**Cost.** True decimals of three places need `--type COLUMN=float` in such a file.

**Attempt to break it.** It was among [the fixes to input](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
