# Leiden, with the same answer on any cluster

**The problem.** `communities` is label propagation, which puts 99.9% of a simulated bank's accounts in one community. Analysts want
communities of high modularity, and must be able to repeat a finding. So `leiden` has to be within 0.01 of igraph's Leiden, keep every
community connected, and give one answer whatever the nodes, threads, mirrors, memory and faults. The quick parallel versions (NetworKit,
GVE-Leiden) let threads race, and differ from run to run.

## The design

- **Turns.** A hash of its key puts each block in one of 8 turns. All blocks of a turn choose from the same state, and then move. Volumes and weights
  are integers, and ties go by hashed keys. In refinement no block may join one that chooses in the same turn, so parts are connected.
- **The answer is the last level's blocks,** not its communities. They are connected however the moves went, and need no pass to split them.
- **Levels are real contractions,** each block on its leader's node. A link takes 4 bytes, and 8 more if it has a weight. It leads to a block here or to a *ghost*, so a neighbour's community is one read of an array.
- **A turn takes three barriers:** to ask for the volumes of communities that could beat the best one here, to answer, and to announce the moves.
- **A sweep first drops the blocks that cannot gain,** in one plain pass: those whose other links together weigh less than staying is worth.
- **A level under 4 MiB is gathered on one node,** and has 128 turns with no barrier. That limit is a constant, since it changes the answer.
- **So is any level of up to a million links for each node, if that node has room for it.** It keeps its 8 turns, so this may depend on the memory. A job asks for 1 GiB beyond its needs for that.
- **An iteration is one superstep,** and only each vertex's leader is saved. The first level is kept between iterations, and listed again after a resume.
- **Iterations go on until the n-th gains less than 0.002/n², or 0.0001.** Two, as igraph runs by default, are not enough on a random graph. A graph of under 33,000 edges is searched up to eight times.
- **A hub looks only at its heaviest links,** if it has more than 32,768, and takes the rest to lie in its own community. Its neighbours come to it.

Blocks are named in 32 bits, which limits a snapshot to about 4e9 vertices.

## Modularity

Against one run of igraph with 40 iterations, in ten-thousandths, at resolutions 1, 0.4 and 3, and at 1 with log-normal weights. The promise is −100.
Most of the graphs are those of `tests/peers/test_leiden.py`.

| graph | `leiden` | igraph with 2 iterations |
|---|---|---|
| `tiny-random` | −36, 0, 71, 0 | −141, 0, 48, −45 |
| `lfr` | −1, −19, 0, 5 | −1, −3, 0, −67 |
| `blurred-lfr` | −13, 0, −4, −11 | −40, 0, −79, −21 |
| `power-law` | −5, 0, −17, 0 | −87, 0, −66, −9 |
| `grid` | −13, −9, −15, −2 | −24, −16, −29, −7 |
| uniform, 20,000 vertices and 100,000 edges | −28, 0, 23, −2 | −193, 0, −103, −21 |
| uniform, 1,500 and 150,000 | −9, 0, −4, −21 | 12, 0, −3, −43 |
| preferential attachment, 30,000 and 90,000 | −14, 0, −7, −5 | −121, 0, −129, −8 |
| eight other families, at worst | −32 | −163 |

## Time

Core-seconds at 1e7 rows, on four cores of a host with a load of 90 to 150 on 32. Each figure is one run, and only rough. Phantom's include listing the
graph and storing the result. GVE-Leiden reports only its seconds, on four threads.

| | payments | planted | R-MAT |
|---|---|---|---|
| `leiden`, one node of four threads | 3.7 to 5.1 in five runs | 9.1 | 7.3, 8.3, 8.8 |
| on four nodes of one thread | 6.1 to 7.5 | | |
| with weights, on one node | 12.4, 13.1 | | |
| NetworKit's ParallelLeiden | 16.2 | 31.5 | 11.7 |
| GVE-Leiden, seconds | 0.75 | 3.9 | 1.4 |
| modularity: `leiden`, NetworKit, GVE-Leiden | 0.5789, 0.5789, 0.5788 | 0.6924, 0.6922, 0.6924 | 0.0787, 0.0787, 0.0687 |

The planted graph has a million vertices in communities of 200, and 30% of its edges lead anywhere. **So it takes under a third of NetworKit's time where there are
communities, and misses the aim of a half on R-MAT,** which needs four iterations. The same cores do less as several nodes than as one.

## Many nodes

On sixteen nodes a real graph of 850,000 edges took 19 times the processor time that it took on one. It sent 2.1 million TCP segments, which is some 9,000 exchanges among all nodes: a turn takes three, and a level some hundreds.
There were two causes. A first level was gathered only if it fitted in one node's *share* of the footprint, which an unfiltered one never does, and no later level was gathered until it was under 4 MiB. Then every node did the same work on it.

Now any level is gathered that fits in the memory which the pass was granted for speed, and only the first node works on it. No answer changed: each graph below has the same communities before and after, on one node and on sixteen.
These are core-seconds of all processes, in builds with `opt-level = 1`, with 512 MiB for each of sixteen nodes, on four cores of a busy host. That real graph was not at hand, so the first row stands in for it.

| graph | one node | sixteen, before | sixteen, now | MB sent, before and now |
|---|---|---|---|---|
| power law with weak communities, 900,000 rows | 10.9 | 198, in a release build that took 9.9 on one | 19.3 | 921, 43 |
| payments, 1e6 rows | 2.0 before, 2.3 now | 44.2 | 3.6 | 176, 12 |
| payments, 1e7 rows | 7.6 before; 7.7 and 8.0 now | 40.0 | 36.1, 42.7, 45.1 | 894, 875 |
| the same with 2 GiB a node | | | 12.3 | 88 |

Each figure is one run. Those of now include the two supersteps that give labels.

Ten million rows stay at five times while memory is short. Their profile is flat: a quarter is the kernel's, a tenth the allocator's, and the rest is spread over asking, answering and packing for ghosts.
That is the price of a graph whose links mostly cross between nodes, and gathering cannot spare it. Fewer turns or sweeps would, and were not tried, since they change the answers.

## Labels that last

A community is named by its smallest id, and only 4 to 53% of accounts kept theirs overnight. So a job may `start` from a column, and its communities inherit that column's values as `label`.

- **The connected pieces of the groups** are found by one more descent, in which no block changes its community and the resolution is 0. A search for components would have needed its own handling of filters, weights and hubs.
- **A small graph is searched only once if its start was good,** which means that the pieces had three quarters of the modularity found. At first it was searched up to eight times as usual, and a later search counted if it gained 0.003.
  That kept 56% and 25% of the labels on two families, where igraph kept 100% and 77%: a better optimum is usually a different one. A poor start has few labels worth keeping, and needs the further searches for its modularity.
- **New labels are ranks by key,** and a graph of lone vertices has as many as vertices. So they come from a sample sort (`multilevel/numbering.rs`), and not from one node.

`tests/peers/test_leiden.py` holds the modularity and the share of labels kept to igraph's from the same pieces, on eleven families with 0.3% and 6% of the edges new.

## Tried

| change | what it gained by itself |
|---|---|
| The first design, until `ed4ce26a`: links of 16 bytes, no ghosts, five barriers in each of 16 turns, and the first level listed in every iteration | It took 44 core-seconds on the planted graph, beside NetworKit's 34. The parts of the new design were not timed apart |
| Asking only about the communities that could win | Four nodes took 2.3 times the processor time of one before it, and 1.3 times after |
| Gathering the first level, together with 128 turns for 512 | Ten filtered jobs of the analysts' night on four nodes fell from 18.1 to 5.6 core-seconds, and from 226 to 30 MB. One node had taken 4.9 |
| Louvain's method in the first iteration (`5710c423`, removed) | It saved a tenth: 4.2 against 4.5 on payments, and 8.2 against 8.9 on planted. On the sparse uniform graph it ended 0.004 to 0.022 below igraph, by the thresholds |
| 4 or 16 turns | −60 and −40 on that graph, against −48 for 8, all with a looser threshold than today's |

**Wrong guesses.**

- Ghosts were first rejected for their memory, at 50 bytes each. They take 8, and 12 more while a level is worked on.
- Gathering a level was rejected because the answer would depend on the memory. That holds only if the gathered level is also treated differently.
- Blocks that move together were expected to cost modularity. The start and the threshold matter far more than the turns.
- A weighted hub judged its own community by its heaviest links. With three million leaves the first iteration had not ended after a minute, and with 200,000 of nearly
  equal weight the modularity was 0.012 too low. The former now takes 6 s in all on eight nodes, within the memory that `estimate` advises.
