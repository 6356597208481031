# The literal `9007199254740993.0` was rounded

**State:** mended.

**How it showed.** `n = 9007199254740993.0` kept the row with 9007199254740992, and not its own.

**Cause.** Any literal with a point or an exponent became a float, in the engine and in the reference.

**Fix.** Beside integers, a literal's place among them is worked out from its digits (`filter/exact.rs`). Beside floats it is
still the nearest float, as the column's own values are. The reference breaks a tie by comparing digits.

**Test.** `crates/io/tests/filter.rs` and `testing/reference/src/value.rs`, `a_literal_is_not_rounded_beside_…`. The first failed
with the filters of 9fc7536.

**Cost.** None known.

**Attempt to break it.** 190 random comparisons, `IN` lists and `BETWEEN`s of an integer column with literals near 0, 2^53 and the
limits of an int64, with points and exponents, all agreed with exact arithmetic.
