# Every vertex's origin, one length at a time

**The problem.** [`origin`](one-account.md#origin) made `cycles` with `members`, and with neither a time nor sources, six times as slow as in 32410fc1 at 4e6 payments. Every vertex near a hub is a landmark, 128 at a time,
so the time grows with the square of the graph.

**State: the method below was built and tested, and is not in 0.2.0.** At 750 lines it came too late for the release. Its commits, 58c29ca9 and 4775620c, did not reach this repository, so it must be built again from this description.

## Options

| design | verdict |
|---|---|
| Trim the present searches | Not built. 55% of the profile is their one wide hop, which passes through the hubs for every 128 sources. The bookkeeping that could be trimmed has about a fifth |
| Push from the smallest keys first, and skip whoever has been told | Not built. Four fifths of the vertices of length 3, and 70% of length 4, are their own origin, so nobody would tell them |
| The lengths first, and then the origins in a second pass | Not built. It searches from the hubs twice for each length |
| Keys as messages of a relay, each with its landmarks | Not built. A hub between two open vertices would send 128 keys along each of its edges |
| **One length at a time, with the hubs taken out and keys in eight lanes** | Built |

For a length L, a vertex is *open* if it has no shorter cycle. Any closed walk of L edges through it is then one of its shortest cycles, and its origin is the least open vertex on those.

1. Hubs are landmarks, the best connected first. A search each way gives a vertex its position on each hub's cycles. Whatever lies between two open vertices has an exact position too.
2. Keys travel from position to position and back, for eight hubs at a time. They start only at open vertices, which seldom are hubs, and the engine pulls into the few that have the next position.
3. The hubs leave. Another round is taken while counting the walks without its hubs shows that it saves more than it costs.
4. The rest have small balls, and follow their own trails as before.

## Figures

Core-seconds and supersteps, in release builds on four cores of a host that was two to three times oversubscribed. Each is one run, and unchanged code moved by up to a third. 32410fc1 has no `origin` to find.

| on one node of four threads | 32410fc1 | 0.2.0 | one length at a time |
|---|---|---|---|
| payments, 4e6 rows, up to 3 | 2.9 | | 2.1; 3,072 |
| up to 4 | 4.4; 501 | 25.8 and 30.8; 13,210 | 5.7; 9,165 |
| up to 4, on four nodes of one thread | 5.7; 546 | | 16.0; 9,183 |
| payments, 1.6e7 rows, up to 4 | 26.2; 351 | | 40.4; 14,024 |
| geometric, 2e6 edges, up to 4 and up to 10 | 1.8 and 5.6 | | 1.8 and 1.9 |
| R-MAT, 2e6 edges, the same | 0.8 and 1.9 | | 2.1 and 3.1 |
| Chung-Lu with exponent 4, 6e5 edges, up to 10 | 20.2; 1,170 | 44.0; 23,875 | 20.7; 58,282 |

**It grows as the lengths alone do, and on one node takes from a third of their time to 2.7 times as much.** It takes 40 times their supersteps on the largest graph, since each 128 hubs need 32 × (L − 2) for their keys. So on several nodes it is still nearly three times as slow.

| change, at 4e6 rows and up to 4 | core-seconds |
|---|---|
| the first version | 8.4 |
| a round of hubs must save four or eight times its cost, and not twice | 9.3, 10.8. Wrong way |
| each position's vertices listed once for both directions, cycles of two only among vertices with an edge both ways, and a round need only save its cost | 5.7, not timed apart |

Taking the best connected landmarks first also took the lengths alone from 26.0 to 20.2 at 1.6e7 rows, and changed nothing at 4e6.

## What was checked

- The first version equalled the reference at 4e6 rows for lengths up to 2 and 3. For up to 4 the reference had not ended after 25 core-minutes, and all 196,845 rows were compared with those of 0.2.0's method instead.
  **The timed runs of the last version were not checked.**
- The last version equalled the reference on 48 random graphs of 4,000 to 10,000 vertices, on every layout of the tests, with lengths up to 10, filters, and the least and greatest ids. The tests of passes and of footprints passed.
- The first test of keys that pass through hubs still passed when those were kept from passing them on: its graph was too sparse for any hub to leave at length 4. The one in 4775620c then fails.
- It has not run in the simulation.
