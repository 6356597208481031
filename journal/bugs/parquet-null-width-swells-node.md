# Wide NULLs in a Parquet file take a node past its limit

**State:** open.

**How it showed.** At 9fc7536: a file of 574 bytes, with 40 NULLs in a column that declares 512 MiB a value, took a node to 530 MiB under a
limit of 128.

**Cause.** Suspected, from reading the code. The decoder pads each NULL to the declared length, and nothing asks the budget for it
(`crates/io/src/tables/parquet/column.rs`).

**What was tried.** No fix has been tried yet.

**Test.** `tests/known_issues/test_parquet_null_width_swells_node.py`, which is marked as expected to fail.
