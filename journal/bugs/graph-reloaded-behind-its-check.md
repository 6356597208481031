# A `Graph` can act on a later snapshot of its name

**State:** open. **Found by** reading the code.

**How it shows.** If its name is removed and loaded again at the wrong moment, `Graph.remove` removes the new snapshot. A submission goes the same way.

**Cause.** [A `Graph` checks its snapshot](python-frames-and-stale-graph.md) with one command, and then sends the request by name with another.

**The fix to try.** Send the snapshot's identity with the request, for the leader to check.

**Test.** `test_a_graph_never_removes_its_successor` in `python/tests/test_known_jobs.py` is expected to fail.
