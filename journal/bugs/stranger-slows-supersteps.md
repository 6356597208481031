# A stranger's health checks slow every job

**State:** open.

**How it showed.** At 9fc7536: pipelined `GET /healthz` on 1,000 connections to one node, with no token, made a PageRank 55 times slower.

**Cause.** Suspected, from reading the code. HTTP is served on the thread that carries the supersteps' messages (`src/daemon/node.rs`).

**What was tried.** No fix has been tried yet.

**Test.** `tests/known_issues/test_stranger_slows_supersteps.py`, which is marked as expected to fail.
