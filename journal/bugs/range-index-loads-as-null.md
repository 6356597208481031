# A column that pandas had saved as a range loaded as NULL

**State:** mended. **Found by** an independent test of the readers and of values.

**How it showed.** `frame.set_index("seq").to_parquet(...)` stores evenly spaced integers only as their bounds. Those days' values were NULL, and a ring was missed. Consecutive ids that were saved so were refused.

**Cause.** pandas' note in the footer was not read.

**Fix.** A named range that has as many values as the file has rows is a column. A table with a log has only the columns of its log.

**Test.** `test_an_index_that_pandas_stores_as_a_range_is_a_column` in `python/tests/test_known_input.py`.
