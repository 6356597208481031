# A standby refused Prometheus, so the alert for no leader could not fire

**State:** mended.

**How it showed.** A coordinator that did not lead answered `/metrics` with 503 to a user's token, so `phantom_leader` was absent
and never 0.

**Cause.** Only the leader can check a user's token.

**Fix.** A standby answers any bearer of a token with `phantom_leader 0` and nothing else, which its refusal told them anyway.

**Test.** `tests/sandboxed/test_standby_refuses_metrics.py`, which failed before the fix and is no longer expected to. The
reproduction says `held`.

**Cost.** None known.

**Attempt to break it.** A standby gave a wrong token that one gauge and no other route, and refused a request with no token. With
etcd killed, both coordinators reported 0 for the half minute that they were watched. Nothing was found.
