# More spellings of dates and UUIDs compared wrongly in silence

**State:** mended.

**How it showed.** `09/03/2022` did not equal `'9/3/2022'`, nor `2022/09/01` another column's `2022-9-1`, and `3 Sep 2021` came after `'2022'`. A UUID did not equal its
capitals in another column. Ids in capitals doubled the vertices of a graph with UUIDs, and a part that stored the same bytes without the type never matched.

**Cause.** Dates in text were checked for equality only against a literal that starts with its year, and were not known in words.
[UUIDs](uuid-never-equal.md) were checked only against literals.

**Fix.** Equality is checked for every date and between columns, and dates in English words are known (`crates/io/src/filter/text_dates.rs`). Such a filter fails. UUIDs
beside bare bytes are refused, and ids in text that are spelled otherwise are warned of, if the first of a file is.

**Test.** `crates/io/tests/filter.rs` and `uuids_are_not_mixed_in_silence_with_other_spellings_of_them` in `tables/parquet_types.rs`, which failed before.

**Cost.** Comparing two columns of text looks at each pair that differs once more.

**Attempt to break it.** The first cases fail or are warned of on a cluster. Two things were found and mended, with cases in `crates/io/tests/filter.rs` that failed
before. `day <> '0000-00-00'` had begun to fail beside ISO dates; what can be no day is now simply unequal to them. `September 3, 2022` did not equal `'3 Sep 2022'`,
in silence. Two more were mended after that, in the same way. A year of two digits was not matched with one of four. And `ref = '2022-01-05-001'` had begun to fail if the
column also had a plain date.
