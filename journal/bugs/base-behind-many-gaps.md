# A keeper's base was not tried if its writes had eight gaps

**State:** mended.

**How it showed.** In a test of the catalogue. A tail had ten gaps, and a base of a later state than its last write. A successor found no way to that state.

**Cause.** Only the latest eight ends of a tail were tried, and the base is fetched last, so it counted as the oldest. Each time that a node is appointed again can leave a gap.

**Fix.** The first end, which is the base's, is always tried (`catalogue/src/tail.rs`).

**Test.** `a_base_is_found_however_many_gaps_the_writes_before_it_have` in `crates/catalogue/tests/tail.rs`, which failed before.

**Cost.** A recovery tries nine ends instead of eight.

**Attempt to break it.** Nothing was found. By reading: a base is fetched last, so its end is always the first. If the writes lead on from it, it is no end, and is used on the way to
theirs. Eight later ends could still hide that one, but only a leader on an old catalogue adds such ends, and it lets in no node with a later stamp. A recovery to an earlier end is followed by another in the
next term. In the simulation 150 seeds with a catalogue of 18 MB, in which keepers were appointed again and again, gave everything back.
