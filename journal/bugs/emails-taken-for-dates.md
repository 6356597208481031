# Addresses and telephone numbers were taken for dates and amounts

**State:** mended.

**Found by** an independent test of the connectors.

**How it showed.** An id such as `jan12.1985@example.com` or `+44 7700 900 123` failed `src < dst`.

**Cause.** The guard against misordered dates looked only at a text's start, and that against amounts only at its last group of digits.

**Fix.** An e-mail address is no date, and a plus before over ten digits and nothing else is no amount. Every group of an amount must have the length of thousands, a day is at most 31, and an hour has 60 minutes.
Text that may well be a date or a number, such as `12.11.13` or `64,75`, still fails where its letters and its size disagree.

**Test.** `codes_keep_the_order_of_their_letters_and_so_do_numbers_that_agree_with_it` in `crates/filter/tests/filter/formats.rs`.

**Cost.** A whole amount of over ten billion that is written as `+12 345 678 900` is ordered by its letters.

**Attempt to break it.** A first fix excused all text that goes on in letters, and every plus before three groups. That let `31.08.2022r.` and `+1 234 567,50` be misordered, and was narrowed.
