# A keeper's base was not tried if its writes had eight gaps

**State:** mended.

**How it showed.** In a test of the catalogue. A tail had ten gaps, and a base of a later state than its last write. A successor found no way to that state.

**Cause.** Only the latest eight ends of a tail were tried, and the base is fetched last, so it counted as the oldest. Each time that a node is appointed again can leave a gap.

**Fix.** The first end, which is the base's, is always tried (`catalogue/src/tail.rs`).

**Test.** `a_base_is_found_however_many_gaps_the_writes_before_it_have` in `crates/catalogue/tests/tail.rs`, which failed before.

**Cost.** A recovery tries nine ends instead of eight.

**Attempt to break it.** Not yet made.
