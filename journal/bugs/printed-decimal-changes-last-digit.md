# A printed decimal had another last digit

**State:** mended.

**Found by** an attempt to break the fixes.

**How it showed.** 243797898468734.13 was printed with .12.

**Cause.** It counted as short because Rust spells its float so, and the writer of JSON breaks that tie the other way.

**Fix.** A decimal is short only if it has at most 15 significant digits, which every writer spells alike.

**Test.** `python/tests/test_extremes.py`, `test_every_way_out_gives_the_values_that_went_in`.

**Cost.** A few more values are strings in JSON, or fail a `min` or a `max`.

**Attempt to break it.** None yet.
