# A spec made two vertices of one

**State:** mended.

**Found by** an independent test of the connectors.

**How it showed.** With `--spec`, `1.0` and `1` were two vertices once any table had a prefix. So were two spellings of a UUID,
and `Amount` beside `amount` gave NULLs. Flags refused the same files.

**Cause.** Each table was planned alone, and the plans were united afterwards. A prefix counted as `--string-ids`.

**Fix.** Flags and specs are one path. The findings of all tables are gathered, and then ids with one prefix, and each kept
column, are judged once.

**Test.** `crates/tables/tests/tables/arrangements.rs`, a seeded property test, and `specs.rs`.

**Cost.** Such specs are refused until `--type` settles them. All tables share one bound on the size of their columns.

**Attempt to break it.** It was among [the fixes to input](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
