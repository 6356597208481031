# A payment to oneself counts nowhere

**State:** open. **Found by** reading the manual.

**How it shows.** An account pays itself 5 and another 7. Its `sum(amount)` is 7, where SQL gives 12, and `edges` lacks the row. Only the load's `self_loops` counts it.

**Cause.** `remove_self_loops` in `crates/ingest/src/edges/read.rs` drops such rows as they are read, even with `--edge-columns`.

**The fix to try.** Store them among the rows for sums, counts, `edges` and `rows`, and leave them out of the algorithms' layouts.

**Test.** `test_a_payment_to_oneself_counts_in_sums_and_rows` in `python/tests/test_known_input.py` is expected to fail.
