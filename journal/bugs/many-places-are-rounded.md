# A number of 16 or 17 digits with over eight places was rounded

**State:** mended.

**Found by** the work on long amounts.

**How it showed.** `12345678.123456788` in text loaded as `12345678.123456787`.

**Cause.** Such numbers were excused, in case a program had printed a float's last digit loosely.

**Fix.** The exception is gone. A number of over 15 digits is a float only if it is that float's shortest spelling, or that float rounded to its places. All that Java 17 printed without an exponent for 600,000 random doubles were.

**Test.** `an_amount_loses_no_digit` in `crates/tables/tests/tables/amounts.rs`, since such a number is now [a decimal](totals-depend-on-order.md).

**Cost.** Each such number is printed once to check it. Floats that were printed loosely need `--type COLUMN=float`.

**Attempt to break it.** An independent test tried floats of five writers, comparing only counts, and found nothing.
