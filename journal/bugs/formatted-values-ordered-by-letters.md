# Formatted numbers, times of day and more dates were ordered by their letters

**State:** mended.

**Found by** reading the code.

**How it showed.** In columns of text, `$900` was more than `$1,200`, `9:05` later than `10:00`, and `31.08.22` later than `01.09.22`.

**Cause.** Only dates were checked, and not those with a weekday, an ordinal, a short year or no day.

**Fix.** A filter fails where the letters disagree with some reading of both numbers (`crates/filter/src/text_numbers.rs`), and those dates are known.
`31-08-22` is still ordered by its letters, since nothing tells it from a sort code.

**Test.** `crates/filter/tests/filter/formats.rs`.

**Cost.** Ordering text against a literal that looks like a number parses each value.

**Attempt to break it.** It found UUIDs taken for dates, and IPv4 addresses for amounts. Both are mended, and in the same test.
