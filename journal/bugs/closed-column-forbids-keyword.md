# Closing a column forbids the SQL word of its name

**State:** open. **Found by** an independent test of access.

**How it shows.** With `day` closed, a job with `INTERVAL 7 DAY` fails: "the column `day` has not been granted to you". So it is with `hour` and `week`. With `case` or `end` closed, no `CASE` can be written.

**Cause.** `names_in` in `crates/filter/src/names.rs` takes every word for a name unless a bracket or a string follows it.

**The fix to try.** Take the names from the parsed expression.

**Test.** `test_closing_a_column_forbids_no_word_of_sql` in `python/tests/test_known_access.py` is expected to fail.
