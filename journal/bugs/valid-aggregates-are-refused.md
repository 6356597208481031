# Two kinds of valid aggregate are refused

**State:** open. **Found by** a check of the faults that had no test.

**How it shows.** `degree` refuses `"edge_where": "src = signer"` on string ids, as `aggregate` refuses any comparison of an end's text with an edge column.
`sum` and `max` fail on a `DECIMAL(76,38)`, which is BigQuery's `BIGNUMERIC`, even if its only value is 1.5. A `DECIMAL(50,2)` has a sum.

**Cause.** An end's text travels as a hash, which `find_compared_texts` in `crates/filter/src/quantity.rs` lets meet only the other end's. A total has 38 digits and the column's places, so 38 places leave none for the whole part.

**The fix to try.** Hash the edge column in the same way. Give the total only the places that the values use.

**Test.** `test_an_ends_text_may_be_compared_with_an_edge_column` and `test_small_decimals_of_a_wide_type_have_a_sum` in `python/tests/test_known_jobs.py` are expected to fail.
