# The rows of `_b.csv` were left out with only a warning

**State:** mended.

**Found by** an independent test of the connectors.

**How it showed.** A folder with `a.csv` and `_b.csv` loaded the rows of the first.

**Cause.** Spark passes over such a name. DuckDB reads it, so it may be meant either way.

**Fix.** Such a file is surveyed, and refused if it would give its table rows (`hidden.rs`). Its path or a glob settles that.

**Test.** `a_hidden_file_that_is_named_like_data_is_not_passed_over_in_silence` in `crates/tables/tests/tables/guesses.rs`.

**Cost.** Whoever hides rows in that way needs the glob `[!_]*`.

**Attempt to break it.** An independent test tried five side files, and found nothing.
