# A filter of 500 bytes took gigabytes of the leader's memory

**State:** mended. **Found by** an independent test of the analysts' tools.

**How it showed.** `((amount BETWEEN src AND dst) * 1 BETWEEN src AND dst) * 1 …` doubled the coordinator's memory with each level: 5.2 GB at 20 of the 64 that are allowed (P39, P56).

**Cause.** To compare the ids of an edge's two ends, `comparing_keys` turned such a `BETWEEN` into two comparisons, each with a copy of its subject. No limit was checked until afterwards.

**Fix.** Only a subject that is a column or a literal is written twice, and the limits are moved instead of copied. The two other places that split a `BETWEEN` had that rule already.

**Test.** `nested_betweens_are_not_copied_for_each_limit` in `crates/filter/tests/filter/growth.rs` nests in each of the three places. It failed before.

**Cost.** None.

**Attempt to break it.** An independent test nested nine shapes 26 deep. Each was answered or refused at once, with the leader at 68 MB, and shallow ones matched DuckDB.
