# Weights and times beside the lists

**The problem.** A layout knows only which vertices are joined. Tried as a fraud analyst would, 88% of a search's leads could not have had the money,
because nothing could read a payment's time or amount in a superstep. Whatever mended that had to cost the nights that name no edge column nothing,
let mirrors go on merging, and keep edge values off the wire.

## Where a value goes

| design | |
|---|---|
| Carry each edge's number through the sort that builds a layout | Not built. Every layout would pay: the sort's pairs grow from 8 bytes to 12, and the layout from 5 bytes an edge to 13 |
| Search each edge's row for its entry | Not built. It is two cache misses and a binary search for each entry, and needs the lists decoded |
| Walk the stored rows in each superstep | A prototype was 2.4 times as slow as the lists |
| **Elect the mirrors again, and read the blocks in the order of the rows** | Chosen. Each edge then takes the next position of its row, with no comparison. One array of numbers serves all jobs |

Values stay in the order of the blocks, which is that of the stored rows. So folding a chunk writes consecutive words, and a cut block's values go to
its other end as they are.

## Sums that do not depend on the cluster

`leiden` must give one answer on any cluster, and the order of a pair's rows depends on who read which file. Adding floats would differ in the last bit,
and one bit can change a tie. Scaling each row to an integer needs the greatest weight first, and so a second reading of all rows. Instead a sum keeps the
three highest of some fixed bins of 32 bits, which is the same in any order and merges across chunks. Only the edges' sums are then scaled to integers.

## Bad rows

A bad weight fails a job only if both ends pass its `where`. Applying `where` to every edge would decode each block for each job. Instead a holder looks
at its own end of only the bad rows, and passes those on to the other end's node.

## Parents in time order

The first plan had each offer carry its sender's key, as in `bfs`. That is wrong with `max_depth`: a vertex that was reached in the last round may have an
earlier row to the child than the child's own time, and it would win the merge. A child now asks along just those rows that have its time.
