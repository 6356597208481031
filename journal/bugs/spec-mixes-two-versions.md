# A spec mixed two versions of one table

**State:** mended.

**Found by** an independent test of the connectors.

**How it showed.** Beside a busy writer, a quarter of the loads of a spec that named one Delta table twice had rows of two
versions.

**Cause.** Each mention was listed afresh, as were `--edges T --vertices T`.

**Fix.** A log is read, and a path is listed, once for all tables. A file that two tables reach in other ways must be of one
version.

**Test.** `python/tests/test_lake_layouts.py`, `test_a_spec_reads_one_version_of_a_table_that_it_names_twice`, and
`crates/tables/tests/tables/specs.rs`.

**Cost.** None.

**Attempt to break it.** It was among [the fixes to input](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
