# Degrees, parents, a tolerance, triangles and cycles

The engine's API had been shaped around six algorithms. [A first reader](first-reader.md) added five more things on it, to see what
it lacked. Only one design of each was built, so the options below were rejected by argument and not by measurement.

| the API lacked | for | it now has |
|---|---|---|
| More than one column, NULLs, and counts beyond 32 bits | `degree`, `paths`, `triangles` | Rows that are tuples, `Option` and `i64`, in version 2 of the stored output |
| A way to decline 32-bit messages | `tolerance` | `keep_full_precision` |
| A figure for the report | `tolerance` | `Output::iterations` |
| Sorting and searching a row in place | `triangles`, at a hub | `Row::sort` and `partition_point` |
| Any charge for an aggregator | `cycles`, whose aggregator takes 1 KiB. The test that holds a pass to its footprint found it | A fixed cost for each node |

It still lacks messages of varying size, a message along only some of a vertex's edges, and a way to number a set's members.

**Parents.** A search that carried `Min(key)` would take 8 bytes a message in place of a bit, and would never reach a vertex whose
only parent is `i64::MAX`, since that is no message. So the search runs as before, and one more superstep sends (distance, key).

**A tolerance.** The change between two iterations is a difference of nearly equal ranks. In 32 bits it is noise near 1e-8, so the
count of iterations differs from the reference's: 30 against 23 in one test. Such jobs run in `f64`, for twice the bytes, and join no family.

**Triangles.** The usual algorithm sends a vertex's list only to its neighbours of higher degree, and then credits each triangle's
other two corners. Sending it to all neighbours needs no second message and gives the directed coefficient too, but sends and
searches more. That design has since been [replaced](triangles-and-distances.md), so its figures below are old.

**Cycles.** A search from every vertex would cross the hubs each time. Here a vertex that has been searched from leaves the graph.
The hope was that the graph would fall apart after a fifth of its vertices. At about a hundred vertices a
search, the supersteps below suggest a quarter to a half, so the time grows with the number of vertices. Lists of (source, distance) would let all vertices search at once.

## Figures

A release build, `up --nodes 4 --threads 2 --memory 256MiB`, `generate --edges 4e6` (200,000 vertices) or the web graph cnr-2000,
`submit --groups 1 --no-sharing`, and `report --json`. Each is one run. The host's load was nine times its cores, so the seconds only
show proportions. `verify` accepted every `scc`, `triangles` and `cycles` of length 4; the other rows were not checked at this size.

| seconds, supersteps, MB sent | payments | chung-lu | geometric | cnr-2000 |
|---|---|---|---|---|
| `pagerank` | 0.27, 20, 13 | | 0.18, 20, 2 | 0.09, 20, <1 |
| with a `tolerance` that is not reached | 0.26, 20, 26 | | 0.18, 20, 4 | 0.11, 20, <1 |
| `scc` | 0.08, 29, 1 | 0.10, 27, 2 | 0.08, 27, <1 | 0.33, 400, <1 |
| `triangles` | 3.7, 18, 211 | 9.3, 30, 554 | 3.5, 11, 66 | 0.91, 14, <1 |
| `cycles` of up to 4, from every vertex | 9.6, 8,820, 403 | 15, 6,806, 1,076 | 14, 4,624, 58 | 1.4, 2,150, 3 |
| of up to 10 | 46, 19,799, 3,324 | 88, 18,197, not read | 43, 10,609, 581 | 3.9, 4,817, 5 |

`triangles` held 71 to 74 MB of state on all nodes together, which is mostly 16 bytes an edge, and `cycles` 27 to 55 MB.
