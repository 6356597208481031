# Nanoseconds were dropped in silence

**State:** mended.

**How it showed.** By reading: a time with nanoseconds, in Parquet, in text or in a filter, became the microsecond before it, so
that distinct times compared as equal.

**Cause.** A timestamp holds microseconds, and nothing checked the rest.

**Fix.** In Parquet such a value is refused, unless `--type COLUMN=timestamp` drops the rest or `--type COLUMN=integer` keeps
nanoseconds since 1970. In text it makes its column text, or is refused if the samples missed it. A literal is compared exactly,
in the reference too.

**Test.** `crates/io/tests/tables/parquet_types.rs`, `nanoseconds_are_dropped_only_when_asked`; the tests of
[codes](codes-read-as-numbers.md) and of [literals](literal-rounded.md). They failed with the readers of 9fc7536.

**Cost.** A table with true nanoseconds needs a flag. One that is only stored in nanoseconds, as pandas does, needs none.

**Attempt to break it.** Times with nine digits that end in three zeros, in text and as INT96, load without a flag. Nothing was
found.
