# Dictionary-encoded properties escape the quotas

**State:** open.

**How it showed.** At 9fc7536: a file of 120 kB passed a `load_bytes` of 1 MiB and a `stored_bytes` of 100 MiB, and stored 400 MB.

**Cause.** Suspected, from reading the code. Properties are counted at their size in the file, and nothing checks the quota again
(`crates/io/src/tables/parquet/footer.rs`).

**What was tried.** No fix has been tried yet.

**Test.** `tests/known_issues/test_dictionary_escapes_load_quota.py`, which is marked as expected to fail.
