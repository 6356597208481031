# Durations in different units became one column of numbers

**State:** mended.

**How it showed.** One part had two days in seconds, and another one day in microseconds. Both loaded as bare integers, so a filter took the second for the longer (P61).
pandas chooses the unit for each frame.

**Cause.** Parquet has no such type, and Arrow's own schema, which has the unit, was ignored.

**Fix.** A survey looks the unit up there, without parsing that schema into memory (`crates/tables/src/parquet/hints.rs`). Files that disagree are refused. A
duration is still a whole number of its file's unit.

**Test.** `durations_in_different_units_are_not_made_one_column` in `crates/io/tests/tables/parquet.rs`, which failed before.

**Cost.** A survey decodes up to 8 MiB more of a footer that it has already read.

**Attempt to break it.** Units from PyArrow and Polars are told apart, and 60 damaged copies of Arrow's schema did no harm. But an edge table was refused for a
column that its filter did not read. Only columns that are read are now judged, for units and for UUIDs beside bytes
(`the_units_of_a_column_that_is_not_read_may_differ`, which failed before). pandas' periods are still bare integers.
