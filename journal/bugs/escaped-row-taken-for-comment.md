# A row with an escape was taken for a comment

**State:** mended.

**Found by** an independent test of the clients and connectors.

**How it showed.** A row that began with `#` and had an escaped quote or delimiter was dropped in silence.

**Cause.** Its fields were counted without escapes, so it seemed no row.

**Fix.** A line is in doubt if it could be a row with escapes or without.

**Test.** `crates/tables/tests/tables/disagreements.rs`.

**Cost.** None.

**Attempt to break it.** None yet.
