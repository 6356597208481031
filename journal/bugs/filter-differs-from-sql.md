# A filter read two things otherwise than SQL does

**State:** mended.

**How it showed.** `DATE '2026-01-01 12:00'` kept its time, which DuckDB and Spark drop. A comment that began with `--` went on past a carriage return, and hid the rest
of the filter.

**Cause.** `DATE` was another word for `TIMESTAMP`, and only a line feed ended a comment.

**Fix.** A `DATE` with a time of day is refused. A carriage return ends a comment.

**Test.** `a_mistake_is_named` and `names_may_be_qualified_or_quoted_and_comments_are_blank` in `crates/io/tests/filter.rs` each have a case that failed before.

**Cost.** None.

**Attempt to break it.** The first cases are right on a cluster. A `DATE` at midnight is still accepted, with or without `Z`. One with a small `t` or with blanks
around it is refused, as before. Nothing was found.
