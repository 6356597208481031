# A decimal of more than 15 digits was rounded

**State:** mended.

**How it showed.** In the attempt to break [the mend of wide decimals](decimals-miss-literals.md), the amount 9007199254740993.00
did not equal the integer literal `9007199254740993`. Two amounts that differ only past the 15th digit could likewise compare as equal.

**Cause.** A decimal with a scale was stored only as its nearest float.

**Fix.** A decimal has a second, hidden column of text, with the digits of those values that have more than 15
(`crates/format/src/columns/decimal.rs`). Rounding keeps order, so a filter looks at digits only where two floats are equal, and
is then exact: against literals of any length, in `IN`, against integers and other decimals, in a job and in `--edge-where`. Nothing
is refused. Beside a float or a literal with an exponent a decimal is a float, as in DuckDB and Spark. Those two also infer floats
from text, and so does Phantom, but it now refuses a number with over 15 digits before its point that a float would change, and
warns of a fraction with over 17. Recording which values were rounded was weighed instead; it would have refused `x >= 1` on any
table with a sum of thirds.

**Test.** `crates/io/tests/tables/decimals.rs`, `a_decimal_with_more_digits_than_a_float_keeps_them` and three more, which replace
the expected failure; and `python/tests/test_decimals.py`, which holds a cluster's jobs and `verify` against DuckDB, and fails with faf19f1.

**Cost.** A decimal of precision over 15 is decoded twice, and each long value stores its text too. `--type COLUMN=float` spares
both. A snapshot that an earlier build loaded has no digits, and compares floats until it is loaded again. An earlier build takes
the hidden column for a property with an odd name. Results and exports still show the floats.

**Attempt to break it.** Over 3,000 random filters were held against exact arithmetic on a running cluster: every operator, with NULLs, eleven
precisions and scales mixed with integers and text across files, in `where`, `sources_where`, `uses` and `--edge-where`, and during the load. Only
[two literals](two-literals-rounded.md) compared wrongly. A table was refused if another of its files had a value in a decimal's column that no float
holds, and a column named as the hidden one gave wrong ids if it was chosen for them. Both are mended, with
`a_value_that_no_float_holds_is_not_refused_among_decimals` and `a_column_that_is_named_as_a_decimals_digits_are_is_never_read`, which failed before.
Text in a decimal's column may now have leading zeros.
`--with`, `export` and `--join` were run too, and show the floats and no hidden column. A snapshot of 9fc7536 opens and compares its floats, as the cost says.
