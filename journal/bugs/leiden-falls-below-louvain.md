# `leiden` fell below Louvain when a few vertices had most of the weight

**State:** mended.

**Found by** an independent test of the algorithms.

**How it showed.** With ten heavy accounts among 69,000 light ones, 8 of 24 jobs ended 0.03 to 0.05 below Louvain, and `verify`
rejected them.

**Cause.** The number of searches went by the count of edges. Such a graph got one, though luck matters as in a graph of ten
vertices.

**Fix.** A weighted job also goes by the sum of the squares of its vertices' shares of the weight, which is exact on any layout,
and searches up to 64 times. `verify` is unchanged. The bound is still one that many searches make likely, and no proof.

**Test.** `python/tests/test_heavy_vertices.py`.

**Cost.** A weighted job whose weight lies on fewer than about 256 vertices takes several times as long: up to 8 times on a large
graph, and up to 64 searches on a small one. Every weighted iteration has one more barrier.

**Attempt to break it.** An independent test of the clients found [leiden-below-louvain-on-few-large-groups](leiden-below-louvain-on-few-large-groups.md).
