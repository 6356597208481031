# Searches of deep graphs

*Superseded.* Searches now [run ahead](shared-searches.md) while they are thin, and share their barriers. The model of depth is gone.
Betweenness's cascades are now [the tails of its rounds](shortest-paths.md).

**Problem.** A search takes a barrier for each level. On a road graph one BFS took 1,087 to 1,929 supersteps, and betweenness
from one source twice as many. Between machines each costs milliseconds, and carries a few hundred vertices.

## Options

| option | verdict |
|---|---|
| Skip the barrier of a level in which no message crosses nodes | Not built. A frontier is a long line, so in most levels some part of it is crossing |
| Copy a margin of k hops around each node's part | Not built. It changes the layout for every graph, and is unbounded near a hub |
| For betweenness, send corrections to path counts as they come | Not built. It is exact, but each correction flows down the whole graph again |
| Make it the third step of the ladder of number formats | Not built. Only deep graphs get there, but so do many sources on one node, which are better off sharing levels |
| **Give the search up, and use sparse pushes, which already cascade within a node** | Built |

Distances come from label correction. For betweenness, each vertex then counts the neighbours that are one step nearer, and sends
its paths when all have come. Dependencies flow back in the same way. So only distances are ever worked out twice.

Cascades are not always better. Tasks cannot share them, so sixteen sources take sixteen turns. Few threads are at work in one. And
where most edges are cut they save no barrier. So at depth 24, and at each doubling, one reduction surveys the search, and
`engine/src/graph/depth.rs` weighs the levels that seem to be left against a cascade for each task. Its result is in the history,
so a pass resumes the same way on any layout. One node never turns to cascades.

## Result

8 nodes × 1 thread and `--groups 1`, on the road graphs of the north-east USA and of Florida. Each cell is
32c87b2 → this, one run each, from `phantom report JOB`. Placement also changed between the two, from 196,000 message slots to 1,700
on the first graph, and without that there would be little to gain. The host was shared, so wall times are left out. These runs were not verified;
the tests check the same code against the reference.

| | north-east: supersteps | core-seconds | Florida: supersteps | core-seconds |
|---|---|---|---|---|
| BFS from vertex 1,000 | 1,087 → 67 | 2.0 → 0.9 | 1,929 → 58 | 2.1 → 0.6 |
| BFS from vertex 700,000 | 1,482 → 75 | 2.2 → 0.9 | 1,378 → 52 | 1.5 → 0.6 |
| betweenness from vertex 1,000 | 2,205 → 101 | 5.1 → 2.8 | 3,889 → 98 | 4.9 → 1.8 |
| betweenness, 4 samples | 3,643 → 519 | 12.8 → 13.1 | 3,585 → 307 | 9.8 → 7.2 |

A cascade may now run for a million edges between barriers. With half a million, the first column was 122, 106, 171 and 985. The night's core
numbers, which have the same limit, took about the same processor time and bytes with either.

**With several sources the gain in time fades.** A cascade's core-seconds are mostly spent one node after another, so at four sources it is no
quicker than levels with barriers of 2 ms, by our arithmetic. We tried a model that priced cascades twice as high. The four samples then took
4,061 supersteps and 14.7 core-seconds, so we went back. Beyond about eight, sources still take a superstep for each level, shared among them. Letting
tasks share sparse pushes would mend both, and is not built. A BFS with `paths` also still goes by levels.

**It costs memory in reserve.** A BFS whose `max_depth` is absent or above 48 reserves a table of 12 bytes a vertex and a list of senders, once for
its pass, which it does not touch on a shallow graph.

We first made a task wait for its turn before it freed its mailbox. The waiting tasks then kept the shared store alive beside the first
one's table, and the test that holds a pass to its footprint caught it.
