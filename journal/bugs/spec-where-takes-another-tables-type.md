# A spec's `where` took another table's type

**State:** mended.

**Found by** an independent attempt to break the fixes to input.

**How it showed.** Beside a table of doubles, `x >= 0.7` dropped a 32-bit 0.7. No release had this.

**Cause.** The [joint judgement](spec-splits-vertices.md) bound each filter to the whole's fields.

**Fix.** A table is read and filtered in its own types, and widened afterwards.

**Test.** `crates/tables/tests/tables/arrangements.rs`.

**Cost.** None.

**Attempt to break it.** None yet.
