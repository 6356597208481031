# `drain --wait` waits for ever for a node that died

**State:** open.

**How it showed.** At 9fc7536: a node was killed while it was being drained. Every copy was rebuilt, but `drain --wait` went on polling and
said nothing.

**Cause.** Suspected, from reading the code. Repair retires only a node that is up (`crates/coordinator/src/replication/mod.rs`).

**What was tried.** No fix has been tried yet.

**Test.** `tests/known_issues/test_drain_waits_for_dead_node.py`, which is marked as expected to fail.
