# Two different balances came out equal

**State:** mended.

**Found by** an independent test of the known issues.

**How it showed.** 900719925474099.31 and .27 both came out of `--with`, exports and `edges` as one float.

**Cause.** Only filters read a decimal's digits. Outputs wrote the float beside them.

**Fix.** A load records each decimal's precision and scale. Every output reads the digits of one that may have over 15, and writes
`DECIMAL` to a file or all digits to JSON. Where the precision is unknown a file has floats, and fails if that would round a
value.

**Test.** `python/tests/test_extremes.py`, `test_every_way_out_gives_the_values_that_went_in`.

**Cost.** Such columns change from double to `DECIMAL`, and take a second column to read and a conversion through text. A snapshot
of an earlier release with such values must be loaded again to download them.

**Attempt to break it.** It was among [the fixes to results](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
