# A number of 16 or 17 digits with over eight places was rounded

**State:** mended.

**Found by** the work on long amounts.

**How it showed.** `12345678.123456788` in text loaded as `12345678.123456787`.

**Cause.** Such numbers were excused, in case a program had printed a float's last digit loosely.

**Fix.** The exception is gone. A number of over 15 digits is a float only if it is that float's shortest spelling, or that float rounded to its places. All that Java 17 printed without an exponent for 600,000 random doubles were.

**Test.** `a_number_of_many_places_is_rounded_only_when_asked` in `crates/tables/tests/tables/numbers.rs`.

**Cost.** Each such number is printed once to check it. Floats that were printed loosely need `--type COLUMN=float`.

**Attempt to break it.** An independent test tried floats of five writers, comparing only counts, and found nothing.
