# Some totals of amounts in text overflow, where doubles held them

**State:** mended for edge columns, and open for vertex columns.

**Found by** an independent test of [the mend that made them decimals](totals-depend-on-order.md).

**How it shows.** A job fails, and advises `* 1e0`. `--type COLUMN=float` avoids each case.

- A file of over 32 MB is sampled, so its amounts get 9 places. A product of two then overflows at 1e20, as the square of 1.2e10 does.
- The samples of a large file show amounts, and a later value is `0.30000000000000004` or `inf`. It loads and is filtered exactly, but `sum`, `avg`, `min` and `max` fail.

**Cause.** A column's places are fixed before its rows are read. A product of such totals, as in the textbook correlation, overflowed too, and [now gives way](text-total-rounded-beside-float32.md).

**Fix.** Samples still decide how an edge column is read, since its floats and digits lose nothing. Each origin's tally now notes what all its rows show, and `Snapshot::loaded` settles the type from the tallies, inherited ones included: the places that are used, or floats. The reference does the same.

**Still so** for vertex columns, whose stored splits a later attempt does not read again, so that nothing has all their values. They keep 9 places.

**Test.** `test_the_rows_that_no_sample_showed_settle_the_type_of_amounts` in `python/tests/test_amounts.py`. That of vertex columns, beside it, is expected to fail.

**Cost.** One multiplication and one division for each amount of a load, not measured.
