# Two kinds of valid aggregate are refused

**State:** mended. **Found by** a check of the faults that had no test.

**How it shows.** `degree` refuses `"edge_where": "src = signer"` on string ids, as `aggregate` refuses any comparison of an end's text with an edge column.
`sum` and `max` fail on a `DECIMAL(76,38)`, which is BigQuery's `BIGNUMERIC`, even if its only value is 1.5. A `DECIMAL(50,2)` has a sum.

**Cause.** An end's text travels as a hash, which `find_compared_texts` in `crates/filter/src/quantity.rs` lets meet only the other end's. A total has 38 digits and the column's places, so 38 places leave none for the whole part.

**Fix.** Text of the edge that is compared with an end's is hashed in the same way (`crates/filter/src/edge_texts.rs`). A decimal of over 38 digits and 30 places is added with 18 places, as one of unknown size is, and a value with more fails the job.

**Test.** `test_an_ends_text_may_be_compared_with_an_edge_column` and `test_small_decimals_of_a_wide_type_have_a_sum` in `python/tests/test_known_jobs.py`.

**Cost.** Such a column whose values use over 18 places had a sum if that stayed near 0, and now needs `* 1e0`.
