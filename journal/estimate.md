# Predicting a node's peak

`phantom estimate` should be within 20% of a node's peak resident memory, from counts alone.

## The first version was a bound, not a prediction

It added up what the coordinator reserves: the layout, and the largest job's worst case, which includes room for
a checkpoint's copy of all its state. We compared that with the largest `VmHWM` of any node, over a load and then
CC, all core numbers, PageRank and betweenness one by one (commit `18fd804`, one run each, MiB):

| graph | nodes | layout: measured / predicted | peak: measured / predicted | ratio |
|---|---|---|---|---|
| payments 2e7 | 4 | 39 / 37 | 107 / 131 | 1.22 |
| payments 1e8 | 4 | 195 / 187 | 435 / 546 | 1.26 |
| payments 1e8 | 32 | 29 / 27 | 101 / 103 | 1.02 |
| R-MAT 2e7 | 4 | 37 / 38 | 91 / 134 | 1.47 |
| R-MAT 1e8 | 4 | 212 / 220 | 396 / 751 | 1.90 |
| R-MAT 1e8 | 32 | 29 / 32 | 94 / 131 | 1.39 |
| Chung-Lu 2e7 | 4 | 40 / 38 | 107 / 133 | 1.24 |
| Chung-Lu 1e8 | 4 | 196 / 191 | 493 / 550 | 1.12 |
| Chung-Lu 1e8 | 32 | 29 / 27 | 100 / 104 | 1.04 |

We had expected the layout to be the hard part, since it depends on the degrees. It was within 11% everywhere.
The error was in the state. A short job takes no checkpoint, and a page of state becomes resident only when one
of its vertices takes part, which R-MAT's many lone vertices never do.

One number could not serve both of its readers. Worse, someone who passed it to `--memory` could be refused,
because a limit must also cover caches and slack.

## Two numbers

- `peak_bytes` is what to expect. It takes 0.45 of the job's reservation, a figure chosen by hand from the runs above.
- `limit_bytes` is the `--memory` under which the coordinator admits the work, by its own sums. It has since come to rest on
  [a real census or a bound](bugs/estimate-does-not-admit.md), and not on the curves.

Checked at `a557c1d`, on a size and node counts that were not fitted: 6e7 edges, the five algorithms one by one,
answers verified, one run each (`benchmarks/compare.py run FILE estimate-payments estimate-rmat estimate-chung-lu`).

| predicted / measured | 2 nodes | 6 nodes | 24 nodes |
|---|---|---|---|
| payments | 0.88 | 0.82 | 0.85 |
| R-MAT | 0.99 | 1.03 | 1.04 |
| Chung-Lu | 1.08 | 0.88 | 0.86 |

Once passes had become leaner, the test's graph peaked at 148 MB against a prediction of 196. The load had been over-predicted all
along, which the passes' own peak had hidden. The prediction now takes 0.35 of a job's reservation and 0.85 of the layout's (8778e6f),
again by hand, from the same nine cases. At f5acfbf, by the command above, R-MAT and Chung-Lu then came out at 0.95 to 1.05, but payments
at 0.82, 0.84 and 0.70. Its load moves vertices to their communities, so for a snapshot that was placed so we add 64 bytes a
vertex and 12 MiB. On another seed that gave 0.98, 1.03 and 0.83 (88abee5). From counts alone `estimate` cannot know
this, and the lower ratios stand.

A load now [keeps its edges](load-beside-the-batch.md) until it ends. On the test's graph a node then peaked at 184 MB against a prediction
of 126, so on several nodes the prediction adds 6 bytes for each edge that a node reads.

Between 8f6c7d99 and 88c5dd9f, which has [the leaner load](leaner-load.md), the peak on the test's graph rose from 192–199 MB to
233–235 MB (four runs each), against a prediction of 187. We have not found which change did it. The sort's buffers and the held pages
of freed arrays are the suspects. The prediction now adds 3 more bytes an edge, chosen from these nine runs. Each ran once, five at
a time, with two threads a node and without verifying. No other case has checked the figure.

| predicted / measured, before and after | 2e7 edges, 2 nodes | 6e7, 2 nodes | 6e7, 6 nodes |
|---|---|---|---|
| payments | 0.95, 1.10 | 0.72, 0.86 | 0.77, 0.89 |
| R-MAT | 1.09, 1.26 | 0.83, 0.99 | 0.88, 1.02 |
| Chung-Lu | 0.88, 1.03 | 0.76, 0.91 | 0.77, 0.89 |

The more nodes, the lower that prediction was, since a node's edges then name more vertices each. It now adds 8 bytes for each vertex that so many
random ends would name. The figure was chosen from these five loads, and no other has checked it. On 64 nodes, what a process holds for its peers is still missing.

| a node's peak in the load | measured | before | now |
|---|---|---|---|
| payments, 4e7 edges, on 4, 16 and 64 nodes, MiB | 242, 89, 60 | 203, 74, 37 | 218, 88, 44 |
| the tenth on 16 machines, GB | 9 | 7.1 | 9.2 |
| the real size on 128, GB | 15.7 | 9.5 | 16.0 |

Those are from counts alone. A later load of the tenth peaked at 13.7 GB, where the prediction for its snapshot would now be about 11.2. We did not find in which phase.

## What it does not predict

It speaks of one job at a time. Given spare memory, a batch fills it with shared passes: the peak of a night is
set by `--memory` and the scheduler, and is several times the estimate. A checkpoint every three supersteps
raised the peak of all core numbers by a third (186 to 251 MiB on payments 5e7), which `peak_bytes` leaves out and
`limit_bytes` allows for. The layout's curves are fitted to power laws; meshes and road networks are not measured.
