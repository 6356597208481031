# `max(other.balance - self.balance)` was rounded

**State:** mended.

**Found by** an attempt to break the fixes.

**How it showed.** It gave 0 for 0.02, though `max(other.balance)` failed as it should.

**Cause.** A part of an expression that reads one end travels as a float.

**Fix.** A decimal `min` or `max` fails if such a part would lose digits.

**Test.** `python/tests/test_extremes.py`, `test_the_greatest_decimal_is_not_rounded_unless_floats_are_asked_for`.

**Cost.** Such a job needs `* 1e0`.

**Attempt to break it.** None yet.
