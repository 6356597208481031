# Wide decimals differed from their own literals

**State:** mended.

**How it showed.** 294 of 1,000 amounts of type DECIMAL(38,18) were not equal to the same number in a filter.

**Cause.** The unscaled integer was rounded to a float and then divided, which rounds twice. Decimals of more than 16 bytes were
left out altogether.

**Fix.** A decimal is divided only if both operands are exact as floats. Any other is parsed from its digits, as a literal is.
Decimals of up to 32 bytes are read. A whole number is no longer rounded because another file has floats in its column, unless
`--type COLUMN=float` allows it.

**Test.** `crates/io/tests/tables/parquet_types.rs`, `a_decimal_of_any_width_is_the_float_that_its_digits_spell` and
`an_integer_is_not_rounded_to_suit_another_file`. What is in `crates/io/tests` was seen to fail with the readers of 9fc7536. The
reproduction now says `held`.

**Cost.** A wide decimal is printed and parsed, which is slower than a division. It was not measured.

**Attempt to break it.** About 10,000 random decimals of four precisions and scales, from pyarrow, DuckDB, Polars, pandas and
Spark, came back as their nearest floats, and those from pyarrow all matched their own literals. They are still floats, as
`docs/input.md` says: a whole amount above 2^53 may equal `9007199254740993.0` and not the integer `9007199254740993`, which is
compared exactly. A 32-bit `0.1` does not equal the literal `0.1`, and in Spark it does not either.
