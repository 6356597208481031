# Totals depended on the order of their terms

**State:** mended.

**Found by** an independent test of the clients, as a fraud analyst uses them.

**How it showed.** 50,000 accounts in a CSV file each took exactly 10,000.00. `in_sum >= 10000` missed 9% of them, and other ones on each run of one snapshot.
Of 2,000 accounts whose payments were all of one `DECIMAL` amount, 317 had `avg(amount) < min(amount)`.

**Cause.** Amounts in text were floats, and floats were added as threads and messages brought them. A mean added floats too, or else rounded an exact total twice.

**Fix.** Amounts in text are exact decimals. Floats and their squares are added in integer bins, which no order changes. A mean is the exact total over the count, rounded once.
[The design](../totals-in-any-order.md) has the options.

**Test.** `python/tests/test_amounts.py` writes one table in nine forms and expects DuckDB's answer. `totals_of_floats_have_the_same_bits_in_any_order_and_grouping` is in `crates/format`, and `amounts.rs` among the tests of `crates/tables`.

**Cost.** Sums, minima and maxima of amounts in text are `DECIMAL`s. Adding floats takes longer and more memory, as the design says.
Some totals of text that doubles held [now overflow](text-decimals-overflow.md).

**Attempt to break it.** An independent test found that amounts lost cents beside a 32-bit float, that products overflowed, that a late value refused a load or a download, and that a folder's value was rounded.
All but those two overflows are mended, and tested in the same files.
