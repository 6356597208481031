# A number in text that no float comes near loaded as infinity or zero

**State:** mended.

**How it showed.** `1E999` loaded as infinity and `1e-999` as 0, though a value that would lose something should fail the load (P61).

**Cause.** Losses were judged by digits alone.

**Fix.** Such a number fails the load, unless `--type` gives its column a kind.

**Test.** `a_number_that_no_float_comes_near_is_refused_unless_floats_were_chosen` in `crates/io/tests/tables/guesses.rs`, which failed before.

**Cost.** A float with an exponent is parsed twice.

**Attempt to break it.** The first case is refused on a cluster. Ordinary files from PyArrow, pandas, Polars, DuckDB and Spark with small floats load as before.
Nothing was found.
