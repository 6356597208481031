# A small Parquet footer takes gigabytes of the coordinator

**State:** open.

**How it showed.** At 9fc7536: a file of 360 kB, whose one struct has a long name and 15,000 fields, took 2.9 GB of the coordinator.

**Cause.** Suspected, from reading the code. The reader gives each leaf its own copy of the names above it, and the footer's allowance does
not count that (`crates/io/src/tables/parquet/footer.rs`).

**What was tried.** No fix has been tried yet.

**Test.** `tests/known_issues/test_parquet_footer_swells_coordinator.py`, which is marked as expected to fail.
