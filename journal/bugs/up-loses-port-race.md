# `up` loses a race for its port

**State:** open.

**How it showed.** At 9fc7536: another program held the coordinator's port just while the coordinator tried to bind it, and `up` gave up.

**Cause.** Suspected, from reading the code. `up` tries again only if the port is still taken when it looks (`src/local/start.rs`).

**What was tried.** No fix has been tried yet.

**Test.** `tests/known_issues/test_up_loses_port_race.py`, which is marked as expected to fail.
