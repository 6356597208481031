# Closing a column forbids the SQL word of its name

**State:** mended. **Found by** an independent test of access.

**How it shows.** With `day` closed, a job with `INTERVAL 7 DAY` fails: "the column `day` has not been granted to you". So it is with `hour` and `week`. With `case` or `end` closed, no `CASE` can be written.

**Cause.** `names_in` in `crates/filter/src/names.rs` takes every word for a name unless a bracket or a string follows it.

**Fix.** The names come from the parsed expression, or from a value's parsed calls. Only a text that is neither is still searched word by word, so a later grammar errs on the closed side.

**Test.** `test_closing_a_column_forbids_no_word_of_sql` in `python/tests/test_known_access.py`, and `a_word_of_sql_is_a_name_only_where_it_stands_for_a_column`.

**Cost.** A user's expressions are parsed once more, outside the leader's lock.
