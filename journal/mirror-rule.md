# Which copies to keep

**Problem.** Dropping the mirrors that merge nothing saves no message: a phantom sends one too. The research prototype of
this idea sent *more* bytes than full mirroring, because its phantoms carried ids, and its buffers hid the memory that it
saved. We had to win on bytes and on memory at once.

All figures are exact counts from real layouts, and do not depend on the host:
`cargo run --release -p phantom-layout --example census -- MODEL 5e7 NODES...` at 706afa0. *Lines* are the messages of a
superstep in which every vertex sends. End-to-end bytes and memory are in [benchmarks](earlier-benchmarks.md).

## One side or two

As fractions of full mirroring, with a mirror for two edges or more:

| graph | nodes | merge-only: copies / lines / memory | two-sided: copies / lines / memory | none: lines / memory |
|---|---|---|---|---|
| Chung-Lu 2.2 | 8 | 0.53 / 1.00 / 0.96 | 0.34 / **0.69** / 0.90 | 3.9 / 1.30 |
| Chung-Lu 2.2 | 32 | 0.30 / 1.00 / 0.90 | 0.25 / **0.67** / 0.82 | 2.2 / 1.12 |
| Chung-Lu 2.2 | 256 | 0.14 / 1.00 / 0.79 | 0.18 / **0.77** / 0.73 | 1.4 / 0.90 |
| R-MAT | 32 | 0.43 / 1.00 / 0.95 | 0.32 / **0.62** / 0.89 | |
| payments | 8 | | 0.36 / **0.81** / 0.92 | |
| payments | 32 | | 0.35 / **0.86** / 0.89 | |

Two-sided wins on lines and memory everywhere. It also balances: at 256 nodes the fullest node holds 1.07 times the mean, against
1.26, since a hub's out-edges are served where they arrive. It gains least on payments, whose hubs mostly receive, which full
mirroring already handles well. Merge-only is the same code with one flag off, and only the census uses it.

## The threshold

![Memory, bytes and copies against the threshold](../docs/images/thresholds.png)

We expected a trade, with higher thresholds buying memory for bytes, and planned to choose one for each snapshot. **There is no
trade.** With entries of 3 bytes, a mirror of k edges takes 6k + 10 bytes of tables and k phantoms take 12k, so a mirror pays in
memory from k = 2, exactly where it starts to pay in messages. Only at 256 nodes is 3 smaller, by 0.3%, for 12% more bytes. So
the model's answer is a constant. What does depend on the job is whether mirrors hold *values*, which is decided for each pass
from its width and the memory left: see [the kernels](superstep-kernels.md).

## What a phantom costs

No id travels: both nodes derive the same lines in the same order, so a batch gives positions as a range, a bitmap or gaps,
whichever is shortest. A phantom has no value slot and no hash entry. It is its edge, listed at each end by position and by
owner, which is 12 bytes where a local or mirrored edge is 6. We looked for a way to drop one of those indexes and found none that
keeps both a dense superstep without ids and a sparse one in proportion to its frontier. That is why `none` takes *more* memory
than `full` on small clusters.

## A better cover, dropped

The fewest lines are a minimum vertex cover of each pair of nodes' edges. Some minimum cover holds every neighbour of a leaf, so we
tried marking those first (befe18a, removed in efa130b). At 1e7 edges, on three models and on 8 and 32 nodes, it saved 1.6 to 3.1% of
lines, for 4 to 13% more copies and a fourth pass over the edges in every load and recovery.

## The baseline is strong on purpose

`full` merges on the fly and is packed and encoded exactly as `partial` is. For PageRank on Graph500 scale 24 at 32 nodes it sends 4,395 MB
by our counter, where Gluon sends 4,505 by the kernel's. The price of that honesty is a modest memory ratio: the edges, not the copies,
are most of a layout.
