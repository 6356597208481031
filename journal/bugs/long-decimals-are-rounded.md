# A decimal of more than 15 digits is rounded

**State:** open.

**How it showed.** In the attempt to break [the mend of wide decimals](decimals-miss-literals.md), the amount 9007199254740993.00
did not equal the integer literal `9007199254740993`, which is compared exactly. Two amounts that differ only past the 15th digit can
likewise compare as equal.

**Cause.** A decimal with a scale is stored as its nearest float, as [the documents](../../docs/input.md) say.

**What was tried.** Nothing yet. A load could refuse such a value unless `--type` asks for floats, as it does for integers and
nanoseconds, but the quotients that Spark writes would then all need the flag. Keeping the digits needs a new kind of column.

**Test.** `crates/io/tests/tables/parquet_types.rs`, `a_decimal_with_more_digits_than_a_float_keeps_them`, which is expected to fail.
