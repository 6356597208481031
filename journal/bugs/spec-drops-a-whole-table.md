# A spec dropped a whole table in silence

**State:** mended.

**Found by** an independent test of the connectors.

**How it showed.** A `where` that kept no row, or a vertex table that matched no id, passed if any other table was sound.

**Cause.** The checks saw only totals.

**Fix.** Each table is checked by itself. A vertex table passes if it shares an id with the edges, or with a table that passes.

**Test.** `crates/ingest/tests/load/checks.rs`, `no_table_of_a_spec_hides_anothers_mistake`.

**Cost.** A spec that means to do so needs `--allow-empty` or `--allow-unmatched`.

**Attempt to break it.** It was among [the fixes to input](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
