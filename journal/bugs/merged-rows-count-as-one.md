# Counts of rows count neighbours if the load merged the rows

**State:** open. **Found by** an independent test of an analyst's work.

**How it shows.** A load without `--edge-columns` merges repeated edges. An account that took 65 payments from two payers then has an `in_rows` of 2, and so has `count(*)` with `"over": "rows"`. Both are 65 once any edge column is kept.

**Cause.** `Degrees::run` in `crates/algorithms/src/degree.rs` and `Aggregate::needs_stored_rows` fall back on the edges, whatever the snapshot's `repeated_edges`.

**The fix to try.** If the load merged any rows, give NULL in `degree`, and fail the aggregate with the flag to use.

**Test.** `test_a_count_of_rows_is_not_one_of_neighbours` in `python/tests/test_known_jobs.py` is expected to fail.
