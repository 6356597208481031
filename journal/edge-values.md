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

## Figures

`benchmarks/money`, on the payments graph of 1e7 rows, on one node of four threads. The host was three to four times oversubscribed, so these are
core-seconds, from the best to the worst of eight runs. Phantom's include decoding the rows and storing the result. The peers' graphs were in memory.

| | Phantom | peer |
|---|---|---|
| `temporal_reach` from one account, which reaches 99% | 0.84 to 1.24, and 1.7 to 1.9 for a layout's first job | DuckDB 5.2 to 7.1, with the same answer |
| the same with `paths` | 1.15 to 1.68 | |
| `sssp` | 0.60 to 0.93 | GBBS's Δ-stepping 0.39 to 0.52, on one thread, with weights in whole cents and the best of three Δ |

Twice DuckDB's speed is met. **GBBS's is missed, by about 1.6 times.** Raphtory's `temporally_reachable_nodes` gave no answer in a minute at 1e6 rows. Nothing was timed at 1e8 rows.

Finding the edges' numbers costs about 19 ns an edge. A node's cache is at most 1 GiB, so beyond about 1.3e8 edges on a node only passes that overlap share them.

The analysts' night of `generate --fraud`, at 1e6 rows in one group of four nodes, twice each in turn. The time is mostly the host's.

| mirroring | seconds | core-seconds | sent | the nodes' peaks together |
|---|---|---|---|---|
| `partial` | 65, 44 | 53, 56 | 458 MiB | 310 MiB |
| `full` | 53, 58 | 62, 55 | 496 MiB | 310 MiB |

`benchmarks/graphalytics.py` agrees with all 24 of LDBC Graphalytics' validation vectors.

**A wrong guess.** A job was taken to be able to fail on its input only if it had a filter or a measure. `leiden` with nothing but a bad weight has neither, so
it ran on without values and stopped its nodes. The test of bad input found that.

## At 1e8 rows

`python -m benchmarks.money` on a quiet host of 32 cores, in seconds. But for the first row the build is 95934bc0, whose
[quicker relaxing](triangles-and-distances.md) and [summary](aggregates.md) are not in 0.2.

| | one node | 8 × 4 | peer | one node, at 1e6 rows | peer |
|---|---|---|---|---|---|
| `temporal_reach` at 2c3c7b0a, as in 0.2 | 1.38 to 1.50, and 2.0 to 2.4 with no cache | | DuckDB 5.7 to 6.2 | | |
| `temporal_reach`, with new times | 0.70 to 0.84 | 0.96, 0.99 | the same | 0.05 | 0.29 to 0.31 |
| of at most 3 rows | 0.28, 0.39 | 0.25, 0.31 | 0.17 to 0.24 | 0.035, 0.040 | 0.045 to 0.052 |
| `cycles` up to 5 within a day | 20.8 | | | 0.69 to 0.73 | |
| of rows above 500 | 0.70 | 0.68, 0.70 | | 0.09, 0.10 | |
| `leiden` | 7.8 to 8.5 | did not end in the time left | | 0.17 to 0.19 | |

DuckDB agreed with each `temporal_reach`. A short search loses to it, since it folds every row for the few that it reads.

The other peers ran on four cores of a busy host, beside af17b978 or an earlier commit of its line.

- Raphtory was stopped after 5 s at 1e6 rows, which Phantom searched in 0.04 to 0.08.
- snapml and IBM's enumeration were stopped after 6.7 s on all of 1e6 rows, where `cycles` took 1.3 to 1.7. **On the rows above 500 IBM's is faster:** 0.02 against
  0.10 to 0.15, and at 1e7 rows 0.19 against 0.43 to 0.52. It is given only those rows, and seeks cycles of any length.
- NetworKit's ParallelLeiden took 113 s at 1e8 rows in one run, and `leiden` 14 to 15. Both reached a modularity of 0.5860. GVE-Leiden was not run at this size.

The analysts' night on 8 × 4, in one run each. DuckDB checked four of its jobs.

| rows | mirroring | seconds | jobs an hour | the nodes' peaks together | sent |
|---|---|---|---|---|---|
| 1e8 | `partial` | 99 | 7,300 | 11.0 GiB | 40 GB |
| 1e6 | `partial` | 6.6 | 109,000 | 605 MiB | 860 MB |
| 1e6 | `full` | 6.8 | 106,000 | 662 MiB | 879 MB |

There was no time left for `full` at 1e8 rows.
