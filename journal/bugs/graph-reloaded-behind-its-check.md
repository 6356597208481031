# A `Graph` can act on a later snapshot of its name

**State:** mended. **Found by** reading the code.

**How it shows.** If its name is removed and loaded again at the wrong moment, `Graph.remove` removes the new snapshot. A submission goes the same way.

**Cause.** [A `Graph` checks its snapshot](python-frames-and-stale-graph.md) with one command, and then sends the request by name with another.

**Fix.** `loaded_by` may end in a slash and the snapshot's `loaded_at`. `names::meant`, through which every request finds its snapshot, then refuses any other. A `Graph` always sends it.

**Test.** `test_a_graph_never_removes_its_successor` in `python/tests/test_known_jobs.py`.

**Cost.** None.
