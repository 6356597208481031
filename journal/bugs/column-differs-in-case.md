# A part that spelled a column in other capitals lost its edges to a filter, with no warning

**State:** mended.

**How it showed.** One part had `amount` and another `Amount`. `--edge-where "amount > 5"` dropped all of the second's edges (P61). Spark and DuckDB take the two for one
column.

**Cause.** Names are case-sensitive, and a file that lacks a column has NULL there.

**Fix.** The load warns if a column that it reads is spelled in other capitals by another file.

**Test.** `a_column_that_files_spell_in_other_capitals_is_warned_of` in `crates/io/tests/tables/guesses.rs`, which failed before.

**Cost.** The columns' names are sorted once.

**Attempt to break it.** The first case is warned of on a cluster. Ordinary files from PyArrow, pandas, Polars, DuckDB and Spark drew no such warning. The work is
one sort of names that a plan already bounds, and at most 50 passes over it. Nothing was found.
