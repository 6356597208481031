# Nodes that boot late fail the jobs that use a result

**State:** open.

**How it showed.** At 9fc7536: after every process was killed, the coordinator came back more than eight failure timeouts before the nodes.
A plain job waited. One with `uses` failed with "whose result is lost".

**Cause.** Suspected, from reading the code. The result is called lost before any node has been heard from
(`crates/coordinator/src/queries/uses.rs`).

**What was tried.** No fix has been tried yet.

**Test.** `tests/known_issues/test_late_nodes_fail_dependent_jobs.py`, which is marked as expected to fail.
