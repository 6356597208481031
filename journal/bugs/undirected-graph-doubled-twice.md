# An undirected NetworkX graph was doubled twice

**State:** mended.

**Found by** an independent test of the clients, as a fraud analyst uses them.

**How it showed.** With `undirected=True`, every sum and count of rows of an `nx.Graph` was twice what it was without.

**Cause.** The client wrote each edge both ways, and the load added each again.

**Fix.** The client leaves the flag out for such a graph. A symmetric matrix was doubled only once already.

**Test.** `test_an_undirected_graph_is_doubled_once`.

**Cost.** None.
