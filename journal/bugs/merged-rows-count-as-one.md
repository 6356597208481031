# Counts of rows count neighbours if the load merged the rows

**State:** mended. **Found by** an independent test of an analyst's work.

**How it shows.** A load without `--edge-columns` merges repeated edges. An account that took 65 payments from two payers then has an `in_rows` of 2, and so has `count(*)` with `"over": "rows"`. Both are 65 once any edge column is kept.

**Cause.** `Degrees::run` in `crates/algorithms/src/degree.rs` and `Aggregate::needs_stored_rows` fall back on the edges, whatever the snapshot's `repeated_edges`.

**Fix.** The coordinator tells each job whether its load merged or dropped any row. `degree` then gives NULL rows. An `aggregate` that says `"over": "rows"` fails and names `--edge-columns` and `"over": "neighbours"`, unless it has only `min` and `max`, which repeats cannot change. `verify` does the same.

**Test.** `test_a_count_of_rows_is_not_one_of_neighbours` in `python/tests/test_known_jobs.py`.

**Cost.** Such aggregates ran before. One that gives no `over` still does, with each neighbour once in each direction, since programs that follow the earlier manual rely on that. Failing those too was built first.
