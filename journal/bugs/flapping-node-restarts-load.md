# A node in a crash loop restarts a load for ever

**State:** open.

**How it showed.** At 9fc7536: one node of four was killed after each small job and started again. A load beside them began again each time,
and never ended.

**Cause.** Suspected, from reading the code. Any commit forgives the node's failures (`crates/coordinator/src/membership/mod.rs`), and its
failure stops even loads that do not use it (`crates/coordinator/src/cluster/nodes.rs`).

**What was tried.** No fix has been tried yet.

**Test.** `tests/known_issues/test_flapping_node_restarts_load.py`, which is marked as expected to fail.
