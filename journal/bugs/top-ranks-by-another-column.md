# `--top` ranks by the value whose name sorts first

**State:** open. **Found by** an independent test of an analyst's work.

**How it shows.** An `aggregate` has `{"received": "sum(amount)", "payments": "count(*)"}`. `--top 10` gives the accounts with most payments, and none of the ten that received most. Renaming the second value to `transfers` changes who leads.

**Cause.** `Values` in `crates/algorithms/src/values.rs` sorts the values by name, and `crates/format/src/graph/standing.rs` ranks by the first column.

**The fix to try.** Note which value was written first, and rank by it. Until then, give `--by`.

**Test.** `test_top_ranks_by_the_first_value_as_written` in `python/tests/test_known_jobs.py` is expected to fail.
