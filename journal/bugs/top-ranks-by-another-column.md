# `--top` ranks by the value whose name sorts first

**State:** mended. **Found by** an independent test of an analyst's work.

**How it shows.** An `aggregate` has `{"received": "sum(amount)", "payments": "count(*)"}`. `--top 10` gives the accounts with most payments, and none of the ten that received most. Renaming the second value to `transfers` changes who leads.

**Cause.** `Values` in `crates/algorithms/src/values.rs` sorts the values by name, and `crates/format/src/graph/standing.rs` ranks by the first column.

**Fix.** A job is a sorted tree of JSON from the moment that it is parsed, so `read_job` notes the first value while it is text, in the field `first_value`. The command and the server both read jobs through it. The columns keep their order.
Keeping the order of every JSON object instead would have changed all stored lines and their hashes.

**Test.** `test_top_ranks_by_the_first_value_as_written` in `python/tests/test_known_jobs.py`. `crates/api/src/first_value.rs` has that of the server.

**Cost.** A job with `values` is parsed twice. Results of earlier releases still rank by name.
