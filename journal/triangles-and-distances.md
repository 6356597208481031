# Triangles, distances and strong components, against GBBS

**The problem.** `triangles` took three times as long as GBBS, since it sent each list to every neighbour, eight names a superstep, and searched a row for each name. `sssp` took 1.6 times its processor time.

## Triangles

Each vertex has a plain list of its neighbours, those of higher degree first. A triangle is found once, from its middle corner, with a sparse hash table of that corner's
higher neighbours. Its list goes once to each node that has lower neighbours of it, and is used as it arrives.

| option | outcome |
|---|---|
| Fetch the lists of higher neighbours | Not built. No census bounds what a node would hold |
| Credit each corner with an atomic addition at once | Those took 30% of the time. Listing the credits and claiming their cache lines ahead took payments from 1.7 to 1.8 core-seconds down to 1.2 to 1.3. Later runs on a busier host took 1.6 |
| A ghost for every remote neighbour | A hub's node would hold about 30 bytes for each leaf, which no footprint had. A name now travels with its degree, and lower ones are dropped |
| Sort the lists, and stop each at the middle corner | Not built. It would halve the probes, which matters on R-MAT |

## Distances

`relax` reads the target's distance before an edge's weight, and again before the offer is merged. Merging fell from 11% of the time to 5%, but the reads took back much
of that. Together with unpacking rows in bulk, payments went from 0.87 to 0.96 core-seconds down to 0.53 to 0.80. A set of settled vertices did no better, at 0.62 to 0.96, and was
dropped without a commit.

## Figures

At 1e7 rows, on four cores of a host with a load of 90 to 150 on 32, in single runs that were minutes apart. Phantom's are seconds of `submit --wait`, and then core-seconds. GBBS's are seconds
on four threads, on a graph in memory, with the best of four Δ and weights in whole cents. It counts only the total of the triangles.

| | payments | planted | R-MAT |
|---|---|---|---|
| `triangles` | 0.76, 1.3 | 0.78, 1.1 | 2.2, 4.7 |
| GBBS | 1.19 | 1.71 | 4.9 |
| `scc` | 0.04, 0.06 | 0.20, 0.22 | 0.07, 0.04 |
| GBBS | 0.024 | 0.19 | 0.054 |
| `sssp` | 0.42, 0.53 | 1.16, 1.12 | 0.57, 0.74 |
| GBBS | 0.069 | 0.33 | 0.13 |

`triangles` is ahead. `scc` is 10 to 20 ms behind, with the submission and the commit. **`sssp` still misses, by 3.5 to 6 times in seconds.** The last two of its figures are a layout's first job, which also numbers the edges.
Only about 40% of its time goes to the edges. The rest decodes the weights, sweeps the waiting vertices and stores the result. Weights that lie beside the lists, and
are kept between jobs, are the next thing to try.
