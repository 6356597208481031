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

## At 1e8 rows

`python -m benchmarks.money jobs --gbbs DIR`, on payments, in seconds. GBBS could be run only on a busy host, on four cores, a minute or two after Phantom, so
gaps under 1.5 times are ties. af17b978 has the changes below, which are not in 0.2. The reference agreed at 1e6 rows, and had not ended in the time allowed at 1e8.

| | af17b978 | GBBS |
|---|---|---|
| `sssp` | 0.98, 0.90. With new weights 1.15, 0.99, and with no cache 2.3 | 1.58 to 1.79 |
| `scc` | 0.19, 0.18 | 0.23 to 0.31 |
| `triangles`, as in 0.2 | 3.2 to 3.8 | 23 to 26 |

The `sssp` and `scc` of 0.2 were not timed beside GBBS at this size. At 1e6 rows af17b978 took 0.045, 0.04 and 0.12, and GBBS 0.021, 0.004 to 0.012 and 0.13 to 0.19. Submitting and committing take 0.03 of that.

## Quicker relaxing, which is not in 0.2

A profile of `sssp` at 3e7 rows had 32% in listing and testing edges, 12% in reaching rows, 9% in reading weights, 8% in merging, and about 17% in making the weights.

| change | core-seconds at 3e7 rows, on a busy host |
|---|---|
| none | 1.76 to 1.98 |
| A node keeps the last weights and times, unless a row is flawed (a6be3d71) | 1.14 to 1.47, for a job that wants the same as the last |
| 64 edges are tested into a mask before any is listed, and offers are scattered 8,192 at a time (046a031e) | 1.10 to 1.28, which is within the noise. The waiting moved to the prefetches |
| `temporal_reach` passes over the edges that cannot make an arrival earlier (af17b978) | From 2.6 to 4.1 down to 1.8 to 2.0 |
| `scc` reads no key that the giant replaces (af17b978) | From 0.17 to 0.23 down to 0.13 to 0.14 |
| Weights beside the lists | Not built. Gathering them costs a job more than the 9% that it would save |

On a quiet host, with 1e8 rows on one node of 32 threads, three times in turn, in seconds:

| | 2c3c7b0a | 95934bc0, which has those | the same with new values |
|---|---|---|---|
| `sssp` | 0.60 to 0.82 | 0.44 to 0.57 | 0.55 to 0.75 |
| `temporal_reach` | 1.38 to 1.50 | 0.58 to 0.65 | 0.70 to 0.84 |
| `scc` | 0.083 to 0.111 | 0.096 to 0.130 | |

So `temporal_reach` gains, `sssp` does only when its weights are kept, and `scc` does not. The changes are tested, but were finished too late for the release.
