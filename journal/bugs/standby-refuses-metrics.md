# A standby refuses a user's scrape of its metrics

**State:** open.

**How it showed.** At 9fc7536: a standby answered a scrape with a user's token with 503. So `phantom_leader` is never 0, only absent, and
the alert in docs/operations.md cannot fire.

**Cause.** Suspected, from reading the code. Only the leader can check a user's token (`crates/server/src/access.rs`).

**What was tried.** No fix has been tried yet.

**Test.** `tests/known_issues/test_standby_refuses_metrics.py`, which is marked as expected to fail.
