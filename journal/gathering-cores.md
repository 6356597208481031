# Finishing the highest cores on one node

**This was built and then removed, because it made nights on real machines longer.** It is in b83ae13, and [the last section](#why-it-was-removed) has the runs. [Peeling](peeling.md) stands as it was.

**Problem.** Core numbers took 400 to 830 supersteps on 16 real machines, and that pass ended most nights. Each core takes about five barriers, and
there are hundreds of cores. Leaps share those barriers among 64 lanes, and nine filters use the lanes up.

Most cores hold few edges. For the filter `verified` at 5e7 edges, joined with its core numbers:

| | highest core | edges in the 16-core | 32-core | 64-core | 128-core |
|---|---|---|---|---|---|
| Chung-Lu | 384 | 62% | 37% | 22% | 12% |
| payments | 79 | 52% | 24% | 0.7% | |
| rough | 80 | 54% | 24% | 1.3% | |
| geometric | 40 | 67% | 0.7% | | |

## Designs

Each cell is supersteps, MB sent and core-seconds, for the night's 26 `kcore` jobs at 1e8 edges on 16 × 2. To repeat one, submit those lines with `--groups 1`.
They are single runs on a host with a load of 40 to 100, where core-seconds vary by a quarter and wall times mean nothing. Leaps go by
the time of barriers, so supersteps vary too: the first row's were 350 to 377 and 269 to 291. All rows but the last were settings of one trial build, which is not kept.

| | Chung-Lu | payments |
|---|---|---|
| leaps, as at 481b9b3 | 377, 622, 55 | 291, 212, 30 |
| leaps at every chance | 288, 668, 54 | 179, 358, 50 |
| the same in 256 lanes | 140, 734, 65 | 177, 410, 57 |
| **no leaps**; gather what is left at twice a node's own edges | 942, 597, 42 | 279, 301, 27 |
| leaps in the lanes of finished jobs; gather at a node's own edges | 413, 650, 55 | 165, 269, 30 |
| the same, at five times a node's own edges | 92, 722, 47 | 59, 362, 32 |
| **leaps, and gathering by the rules below** (96bace6) | 213, 677, 38 | 140, 300, 24 |

**We had hoped that gathering would let the leaps go. It does not.** The low cores are too large to gather, and take about seven barriers each. With tight memory, or on
300 nodes, even less could be gathered. More lanes buy supersteps with processor time and 1.3 GiB. So the engine keeps both, and is 450 lines larger.

We also worked through gathering each *band* by itself, since only 18 to 48% of edges join two vertices whose core numbers are within the same power of two. A band's size is known only after
its leap, so leaps would have to be undone. That was not built.

## The rules

- **Any lane can be gathered at any barrier,** even in mid-leap. It contains some core, and the plain peel's numbers from that core up are the true ones. Our first
  build made lanes wait for each other at a finished core, which would have made one job wait for another's cascade.
- **When is a matter of renting or buying.** Nobody knows how many barriers are to come. So a lane is gathered once that takes no longer than barriers have cost the pass so far, less what
  earlier gatherings took. On one host that is little, and between machines it is more. A try comes every 16 supersteps, and later each time they have grown by a quarter.
- **It takes only spare memory.** A pass asks for 24 bytes an edge, which holds about twice a node's own edges. Five times would have halved the supersteps again, but the
  reservation lasts for the whole pass, and others need it. Without spare memory, or where no core is small enough, peeling is as it was.
- **No checkpoint knows of it.** Its three supersteps have none between them, and the numbers that it writes are final.

## Result

481b9b3, then 96bace6 with the changes up to c956d5e, in turn:

| | supersteps | MB sent | core-seconds |
|---|---|---|---|
| Chung-Lu, 4 × 8 | 371, 236 | 301, 334 | 25.0, 22.6 |
| payments | 264, 210 | 114, 148 | 17.9, 19.7 |
| rough | 236, 210 | 103, 152 | 24.1, 22.1 |
| geometric | 234, 171 | 7, 43 | 13.3, 13.5 |
| hyperbolic | 201, 109 | 11, 45 | 14.3, 11.2 |
| geometric, 16 × 2 | 217, 112 | 18, 62 | 16.2, 16.2 |
| hyperbolic | 263, 210 | 39, 61 | 13.7, 15.4 |
| cnr-2000 | 52, 38 | 1, 2 | 1.2, 1.1 |
| Chung-Lu, 4 × 8, `--memory 500MiB` | 514, 532 | 309, 305 | 32.7, 30.0 |
| one job on Chung-Lu, 4 × 2 | 287, 198 | 84, 88 | 9.5, 8.1 |
| one job on payments | 242, 159 | 28, 40 | 5.3, 5.4 |

Whole nights on 4 × 2, twice each with and without gathering, sent under 1% more with it and had the same peak of memory. Their core-seconds were 160 and 129
against 165 and 141 on Chung-Lu, and 96 and 115 against 99 and 105 on payments.

## What is left

- **On real machines it seems to cost time:** see [what holds a batch there](batch-on-machines.md#what-is-left).
- **Core-seconds hardly fell.** They are spent in the low cores, on notes and on reading rows, and several nodes still take over twice what one does.
- On this host the first leap of a large filter comes after about 100 supersteps, because the first heavy ones are paid off at a millisecond a barrier.
- A home peels on one thread, and the pass waits for it. That is at most about 8 s, at the limit of 4 GiB.

## Why it was removed

On one host it saved a third of the supersteps, and we had hoped for more where barriers are dear. So we ran three settings of one build in turn on 16 machines, at 3e8 edges
(`benchmarks/machines.py`, not verified). The second counts each barrier as 2 ms at most, so that waits behind other passes do not pay for a large gathering.

| the batch, s | payments | rough |
|---|---|---|
| gathering, as above | 12.3, 11.9, 9.3 | 15.6, 16.2 |
| gathering less | 8.8, 10.1, 9.1 | 12.9, 11.1 |
| **none** | 8.9, 9.3, 7.9 | 11.7, 10.5 |

A thin superstep costs its pass a barrier, and the night almost nothing, since other passes use the cores meanwhile. A gathering sends a subgraph down one link and peels it on one thread, and
the pass then ends after all the others. We had priced it against the pass's own waits, and not against the night. Supersteps were the wrong thing to count.
