# Two kinds of valid Delta table are refused

**State:** mended. **Found by** a check of the faults that had no test.

**How it shows.** A vertex table that is partitioned by its id is called damaged: "its ids are missing". A `DECIMAL(38,0)` amount beyond an int64 is refused, with advice to read it as a float, which rounds it.
Iceberg's tables have the second fault by [the earlier record](warehouse-exports-load-as-another-graph.md), and were not tried again.

**Cause.** `crates/tables/src/parquet/read.rs` wants an id in the file itself. Whole decimals are taken for integers unless a footer's statistics forbid it, and a lake table's types come from its log.

**Fix.** Ids are taken from the partition as other columns are. The footers of a table's files are surveyed anyway, and a whole decimal becomes an amount if the statistics of any show a value beyond an int64. Delta and Iceberg share that code.

**Test.** `test_a_delta_table_may_be_partitioned_by_its_id` and `test_a_delta_table_may_have_whole_amounts_beyond_an_int64` in `python/tests/test_known_input.py`.

**Cost.** None.
