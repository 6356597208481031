# Addresses and telephone numbers were taken for dates and amounts

**State:** mended.

**Found by** an independent test of the connectors.

**How it showed.** An id such as `jan12.1985@example.com` or `+44 7700 900 123` failed `src < dst`.

**Cause.** The guard against misordered dates looked only at a text's start, and that against amounts only at its last group of digits.

**Fix.** Text that goes on in letters without a space or a time is no date. Every group of an amount must have the length of thousands, and a plus before three groups is a telephone number. An hour has 60 minutes.
Text that may well be a date or a number, such as `12.11.13` or `64,75`, still fails.

**Test.** `codes_keep_the_order_of_their_letters_and_so_do_numbers_that_agree_with_it` in `crates/filter/tests/filter/formats.rs`.

**Cost.** An amount such as `+1 200 000` is ordered by its letters.

**Attempt to break it.** None yet.
