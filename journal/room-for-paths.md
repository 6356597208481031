# Betweenness: what it keeps in scarce memory, for small searches, and for tails

The timings here are single runs of the nights' betweenness jobs on a shared host, by `submit --wait --groups 1`, so core-seconds are good to about a tenth.
*Before* and *after* are the builds on either side of one change. The runs of payments with no limit, and its whole night, are of a draft of `7dbc555`.

## Scarce memory

With 20 bytes an edge, we took the trouble to be narrow passes. But [eight lanes are nearly as quick as sixteen](gathering-paths.md#also-tried). A trace showed another cause: nearly a fifth of the time
went on requests. The record of message slots lived only in spare memory, so without any the backward pass asked again at every heavy level. Meanwhile 41 bytes a vertex stood reserved
for a tail that shallow graphs never have.

- **The record now takes the room that tails leave,** and is dropped if one needs it.
- **The counts that are set aside lie above the stack of levels.** That is reserved for searches that never share a level, and what they share is more than the counts take. Sixteen lanes reserve 275 bytes a vertex
  where they reserved 294, beside their jobs' sums and outputs.

| | core-s: `481b9b3` | `7dbc555` | MB sent: `481b9b3` | `7dbc555` |
|---|---|---|---|---|
| payments, 1e8 edges, 2 × 4 at `--memory 860MiB`, which is 18 bytes an edge | 62.8 | 35.1 | 394 | 269 |
| the same with no limit | | 22.2 | | 183 |
| rough, 5e7 edges, 8 × 1 at `235MiB` | 60.5 | 32.4 | 923 | 587 |
| the same at `190MiB` | 62.4 | 38.9 | 1,013 | 565 |
| the same with no limit | | 31.6 | | 555 |

These gains include those of the cheaper level. At 20 bytes an edge the whole night of payments took 24.2 s on 2 × 4, against 19.0 with no limit.

A lane still costs 14 bytes a vertex, and a job 8. We worked out three ways to take off a twentieth to a tenth each: members of four bytes, `f32` sums for jobs of one source, and giving up the other
lanes when a tail needs their room. Only all three together would have fitted eight lanes for many jobs into 20 bytes an edge, so none was built.

## A search that reaches little

Seed 9181 of [the random nights](rough-night.md) spent 97% of its time clearing rows that it never used. Merely leaving huge pages until they are touched would not do, since a thousand scattered
vertices touch most of them. So **rows start in small pages, and move to huge ones before the first level that will touch many.** Only the numbers of the levels so far are copied.

| `benchmarks/cliffs.py --nights 1 --edges 20000000`, on 4 × 2 | core-s: `37d3a4b` | before | after | peak GiB: `37d3a4b` | before | after |
|---|---|---|---|---|---|---|
| `--seed 9181 --jobs 1` | 1.3 | 7.8 | 0.8 | 1.37 | 3.26 | 0.88 |
| `--seed 9225 --jobs 3` | 3.7 | 6.9 | 2.3 | 1.76 | 3.02 | 1.12 |

A round stays in small pages if it resumes after its heavy levels, or if another node's hub floods it in one step. The next round may then move.

## Tails

We meant to remove them, and have one Brandes. They do two things that levels cannot: a road graph takes 300 to 400 supersteps in place of 7,000, and counts may pass the range of an `f64` at one vertex while
they are 1 at the next. Running levels ahead within a node does not serve, because a vertex must wait for all its paths, and which of those cross nodes is known only once the distances are. So they stay, and
call the same equation.

They were slow, which seed 9155 showed: 93% of its time went on tails, and half of that on finding a vertex's visit through its row of numbers, a cache line for each vertex.
**A tail now keeps its visits in blocks of eight neighbouring masters,** and up to 48 vertices send together so that their waits overlap. The frontier is no longer a special case.

| core-s | release 0.1 | before | after |
|---|---|---|---|
| seed 9155's betweenness jobs, 1 × 8 | 6.1 | 12.4 | 5.7 |
| a road graph of 1.5 million vertices, 4 × 2 | | 37.1 | 28.8 |

The road graph took 396 supersteps, where it took 324 and 350. We have not found out why.

Choosing tails on a single node too, so that lanes run side by side, took 1.7 times the core-seconds on the road graph and 1.1 times on rough, and was no quicker. It was not kept.

## What is left

`paths` has grown from 3,085 lines to 3,500, and from 30 named constants to 33, where the aim was fewer of both. On one node a thin level still uses few cores, so the scheduler cuts a rough night's jobs into several passes,
each with rows of its own.
