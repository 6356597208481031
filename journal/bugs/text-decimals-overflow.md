# Some totals of amounts in text overflow, where doubles held them

**State:** open.

**Found by** an independent test of [the mend that made them decimals](totals-depend-on-order.md).

**How it shows.** A job fails, and advises `* 1e0`. `--type COLUMN=float` avoids each case.

- A file of over 32 MB is sampled, so its amounts get 9 places. A product of two then overflows at 1e20, as the square of 1.2e10 does.
- The samples of a large file show amounts, and a later value is `0.30000000000000004` or `inf`. It loads and is filtered exactly, but `sum`, `avg`, `min` and `max` fail.

**Cause.** A column's places are fixed before its rows are read. A product of such totals, as in the textbook correlation, overflowed too, and [now gives way](text-total-rounded-beside-float32.md).

**What a fix needs.** Readers that report what they saw, and a type that is settled at the commit.

**Test.** `test_totals_of_text_that_no_decimal_holds_are_doubles` in `python/tests/test_amounts.py` is expected to fail.
