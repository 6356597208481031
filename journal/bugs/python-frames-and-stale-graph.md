# Python took a frame for its labels, and a removed graph for its successor

**State:** mended.

**How it showed.** `ids=frame[["id"]]` asked for the vertex `id`, and `bfs(pd.DataFrame([[97]]))` searched from 0. A `Graph` whose snapshot had been removed and loaded
again ran its jobs on the new one. `edge_where=False` loaded every edge. Of a NetworkX graph, an attribute called `id` was dropped in silence, and times lost their hours
if the first was a date.

**Cause.** Anything that could be iterated was taken for a list, and a `Graph` held only its name.

**Fix.** Tables, bytes and a filter that is no string are refused. A `Graph` compares itself with the cluster's snapshot before it submits or removes; a reload between
that look and the request is not seen. The attribute is warned of, and dates among times become midnights.

**Test.** The last three tests in `python/tests/test_client.py`, which failed before.

**Cost.** One more command for each submission from a `Graph`.

**Attempt to break it.** Twelve kinds of list from pandas, NumPy, PyArrow, Polars, NetworkX and Python still serve as sources and as ids, and four kinds of table are
refused. A `Graph` outlives a restart of the cluster, and a stale one can neither submit nor remove. Nothing was found.
