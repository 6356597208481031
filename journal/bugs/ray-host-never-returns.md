# A host on which Ray restarted never got its node back

**State:** mended.

**How it showed.** At 9fc7536: Ray was stopped and started on one of three hosts. Its node stayed down, and `close` left its data on the
disk.

**Cause.** Each actor was pinned to the id of a Ray node, and a restarted Ray takes a new one.

**Fix.** An actor asks for the resource that Ray names after the host's address, so Ray starts it again there, and it finds its folder. `close` waits for
the actor of a host that has just returned, and not for a host that is away (`python/phantom/ray.py`).

**Test.** `tests/sandboxed/test_ray_host_never_returns.py`, which was an expected failure until this fix. It now also closes the cluster just after a second
restart. The reproduction says `held`.

**Cost.** None known. A host that is away when the cluster is closed still keeps its data.

**Attempt to break it.** Ray was killed outright on both hosts of a cluster at once, the coordinator's too, and started again before its head had missed it. Both nodes were
back after 16 s, a job ran on the earlier snapshot, and `close` left nothing. No fault was found.
