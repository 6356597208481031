# Durations in different units became one column of numbers

**State:** mended.

**How it showed.** One part had two days in seconds, and another one day in microseconds. Both loaded as bare integers, so a filter took the second for the longer (P61).
pandas chooses the unit for each frame.

**Cause.** Parquet has no such type, and Arrow's own schema, which has the unit, was ignored.

**Fix.** A survey looks the unit up there, without parsing that schema into memory (`crates/io/src/tables/parquet/durations.rs`). Files that disagree are refused. A
duration is still a whole number of its file's unit.

**Test.** `durations_in_different_units_are_not_made_one_column` in `crates/io/tests/tables/parquet.rs`, which failed before.

**Cost.** A survey decodes up to 8 MiB more of a footer that it has already read.
