# A host on which Ray restarts never gets its node back

**State:** open.

**How it showed.** At 9fc7536: Ray was stopped and started on one of three hosts. Its node stayed down, and `close` left its data on the
disk.

**Cause.** Suspected, from reading the code. Each actor is pinned to the id of a Ray node, and a restarted Ray takes a new one
(`python/phantom/ray.py`).

**What was tried.** No fix has been tried yet.

**Test.** `tests/known_issues/test_ray_host_never_returns.py`, which is marked as expected to fail.
