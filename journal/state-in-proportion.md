# State in proportion to the work

*Superseded in part.* Stages and compact copies were removed with the move to [one program a pass](one-program-a-pass.md).

**Problem.** Most of a night's memory was job state: 330 bytes a vertex for a pass of PageRanks and up to 420 for betweenness,
however little a filter kept. The median filter keeps about a third of the vertices, and so about a ninth of the edges. A job
whose sixteen sources did not fit was refused, although one at a time would have.

## Options

| option | verdict |
|---|---|
| **A compact copy of the layout for the union of some jobs' subgraphs** | Built, 69bd604. The kernels do not change |
| **Jobs of like size together, chosen by the nodes** | Built, in the same commit. The union of sixteen filters is nearly every vertex, so a copy for a whole pass gains nothing |
| The same, chosen by the coordinator | Not built. It knows no filter's size without asking the nodes, and would have to remember the answers across leaders. It only puts equal filters together |
| **Eight lanes in place of sixteen** | Built. Alone it costs a fifth more processor time, which the stages win back |
| Rows that hold only the lanes that a vertex's filters keep | Only the kernel was built, and it lost (below) |
| Fields indexed by rank in the subgraph | Not built. They are a quarter of PageRank's state, and a copy shrinks them anyway |

**A copy takes no sorting and one signal.** Masters, mirrors and terminals close up in their old order, by counting bits. A
message slot stays if both its ends keep a vertex, which one superstep of signals tells both nodes.

**No memory is reserved for a copy.** It takes the place of the state that it saves, so the promise is the same upper bound as
before. That needs a way back when the copy does not fit, also on resuming in a smaller group. So checkpoints name vertices by
their index in a shard and are the same with a copy and without, and only the plan and the width are part of them.

## What each part gave

A quiet 32-core host, 1e8 edges, `--groups 1`, one run each and not verified. The variants were switched by a patch that was not
kept; `benchmarks/per_algorithm.py` runs the same batches. This was before the [compressed layout](compressed-layout.md).
Each cell is core-seconds, seconds and summed peak MiB.

| payments, 16 nodes × 2 threads | 16 lanes | 8 lanes | 8 lanes and stages |
|---|---|---|---|
| the night's PageRanks | 178, 7.0, 3,503 | 216, 8.4, 2,714 | 177, 7.1, 2,831 |
| its betweenness jobs | 78, 3.2, 3,543 | 76, 3.1, 2,779 | 68, 2.9, 2,664 |
| its core numbers (one lane) | | 54, 2.2, 2,458 | 56, 2.2, 2,571 |

| the distinct night, 16 × 2 | 16 lanes | 8 lanes and stages | and one pass of any size at a time | and 4 lanes |
|---|---|---|---|---|
| chung-lu | 647, 23.3, 5,466 | 622, 22.7, 4,602 | | 709, 29.1, 2,752 |
| geometric | 344, 14.1, 3,741 | 332, 14.4, 3,370 | 342, 18.2, 2,480 | 359, 21.8, 2,269 |

**We expected far more from copies.** A small job does become cheap: a PageRank that keeps 27% of the vertices takes 0.16 s with
its copy, where each lane of the stage of large jobs takes 0.27. But a night's time is in its large subgraphs. Fifteen of the 32
programs stayed on the whole layout, and took 4.8 of the 6.8 s. Core numbers gain little or nothing.

**The rest of the peak is the passes that run side by side,** and giving that up costs a quarter of the time. Jobs an hour come
first, so they still overlap where memory is plentiful. `--memory` moves along this curve.

**The first copies were slow on one large node.** On 32 threads they took 110 to 570 ms, against 40 to 70 on 16 nodes, so PageRank
fell from 152 to 129 core-seconds and yet rose from 7.0 to 8.1 s. Each of about 1,600 tasks mapped and unmapped memory of its own,
and offsets were summed on one thread. Parts are now on the heap, and are joined on all threads.
That change has not been timed on a quiet host.

## Rows of only the kept lanes

The kernel alone is in 9c7185b, and was removed in 5b2e60e. A row needs its offset and its mask, so each edge takes two reads at
random where it took one. Nanoseconds an edge for eight lanes, whole against packed, on one thread of a busy host:

| edges within a block of 8,192 vertices | 30% of lanes kept | 56% | 94% |
|---|---|---|---|
| none | 38, 55 | 18, 35 | 43, 58 |
| 60% | 18, 26 | 15, 36 | 9, 25 |
| 95% | 8, 9 | 9, 16 | 7, 24 |

The times are rough, but packing lost all nine. And the stages that stay on the whole layout already keep 59% and 93% of their
lanes, so little would be left to save.

## Where it stands

We aimed for 0.55 of the peak of 32c87b2 at 1.5 times its jobs an hour, and reached neither. With the compressed layout, the
standard night on payments at 2e7 edges and 4 nodes × 2 threads peaked at 685 MiB against 825. With `WIDE_BYTES_A_VERTEX` at 190,
which makes components and cores wait for the wide passes too, it was 564. That is one run each on a busy host.

On a starved host the gain mostly goes. We suspect that more passes then run at once, since a slow one gives up its slot. The
standard and distinct nights peaked at 742 and 826 MiB on payments, 733 and 883 on chung-lu, and 676 and 738 on geometric.
32c87b2, on a less busy host, took 825 and 831, 920 and 1,000, and 828 and 857.

We also aimed to refuse no job at 20 bytes an edge. `phantom estimate --vertices 50000000 --edges 1000000000 --nodes 16` gives 14
for a PageRank and 16 for components, but 22 for one source of betweenness and 23 for core numbers, which cannot be narrowed. Much
of that is room for a checkpoint as large as the state. Saving one shard at a time would remove most of it.

A search of a corner still makes sets with a bit for every vertex, and finds its sources by scanning the keys.
