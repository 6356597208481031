# Two stray quotes joined all the rows between them, with no warning

**State:** mended.

**How it showed.** Five rows of TSV, of which one memo began with a quote and another ended with one, loaded as two edges (P61).

**Cause.** RFC 4180 reads that as one field. But many writers of TSV never quote, so it is a guess.

**Fix.** A line inside quotes is warned of if it has a row's fields, with numbers where the table has them. The last line of a field is held to the columns up to that
field's.

**Test.** `rows_between_two_stray_quotes_are_warned_of` in `crates/io/tests/tables/guesses.rs`, which failed before.

**Cost.** Quoted lines are cut into fields once more. Among string ids, a memo with line breaks and commas may draw a needless warning.

**Attempt to break it.** The first cases are warned of on a cluster. Ordinary files from PyArrow, pandas, Polars, DuckDB and Spark, with quotes, commas and line
breaks in their memos, drew no new warning. An address with the line `020, 7946, London` in a table of three columns does.
