# Leiden, with the same answer on any cluster

**The problem.** `communities` is label propagation, which puts 99.9% of a simulated bank's accounts in one community. Analysts want
communities of high modularity, and must be able to repeat a finding. So `leiden` has to be within 0.01 of igraph's Leiden, keep every
community connected, and give one answer whatever the nodes, threads, mirrors, memory and faults. The quick parallel versions (NetworKit,
GVE-Leiden) let threads race, and differ from run to run.

## The design

- **Turns.** A hash of its key puts each block in one of 16 turns. All blocks of a turn choose from the same state, and then move. Volumes and weights
  are integers, and ties go by hashed keys. In refinement no block may join one that chooses in the same turn, so parts are connected.
- **The answer is the last level's blocks,** not its communities. They are connected however the moves went, and need no pass to split them.
- **Levels are real contractions,** each block on its leader's node. A level whose size is under 4 MiB is copied to every node, where blocks move one at a
  time with no barrier. That limit is a constant, since one that followed `--memory` would change the answer.
- **An iteration is one superstep,** and only each vertex's leader outlasts it. Checkpoints therefore hold no level, and resume on any layout.
  The price is that the first level is listed again in each iteration, at least 5% of the time, and that a fault loses up to one iteration.
- **Iterations go on until one gains less than 0.0001.** Two, as igraph runs by default, are not enough: on a random graph its own modularity
  rises from 0.298 to 0.314 after them. A graph of under 33,000 edges is searched up to eight times, and the best is kept.
- **A hub looks only at its heaviest links,** if it has more than 32,768. Its neighbours come to it, so no node fetches a value for each of them.

These were weighed and not built, so they have no numbers:

| option | why not |
|---|---|
| never contract, and move sets of vertices on the stored graph | every sweep of every level would read all the edges |
| keep a copy of each remote neighbour's community | fewer barriers, but about 50 bytes for each remote neighbour, which the census bounds only by the edges. A turn fetches a sixteenth of that |
| gather a level on one node when it fits its memory | the answer would depend on the memory, and every node would ask that one for its vertices' blocks |

## Modularity

At resolution 1, with one run of each. The graphs down to `two-hubs` are those of `tests/peers/test_leiden.py`, which also tries 0.4 and 3.

| graph | edges | `leiden` | its iterations | igraph, 2 iterations | igraph, until nothing changes | NetworKit's ParallelLeiden |
|---|---|---|---|---|---|---|
| `lfr` | 76,699 | 0.5645 | 2 | 0.5646 | 0.5646 | |
| `blurred-lfr` | 62,672 | 0.2570 | 10 | 0.2539 | 0.2607 | |
| `power-law` | 60,000 | 0.3278 | 17 | 0.3200 | 0.3300 | 0.3183 |
| `tree` | 29,999 | 0.9873 | 4 | 0.9873 | 0.9873 | |
| `grid` | 44,700 | 0.9356 | 7 | 0.9343 | 0.9370 | |
| `fragments` | 35,978 | 0.9882 | 5 | 0.9874 | 0.9884 | |
| `two-hubs` | 99,662 | 0.3461 | 2 | 0.3461 | 0.3461 | |
| uniform, 20,000 vertices | 100,000 | 0.3141 | 32 | 0.2978 | 0.3135 | 0.2808 |
| uniform, 1,500 vertices | 150,000 | 0.0530 | 2 | 0.0539 | 0.0560 | |
| planted, 1e5 vertices | 965,893 | 0.6878 | 5 | 0.6880 | 0.6881 | 0.6875 |
| planted, 1e6 vertices | 9,661,803 | 0.6903 | 4 | 0.6904 | | 0.6900 |

The planted graphs have communities of 200, and 30% of their edges lead anywhere. The widest gap is 0.0037. On the uniform and power-law graphs
NetworKit's defaults miss the 0.01.

## Time

The host had 32 cores and a load of 170 to 340, so these are seconds of processor time, from one run each, and only rough. `leiden` ran on one
node with four threads, under `perf`, and NetworKit 11.3 with four threads.

| on the planted graph of 1e6 vertices | seconds |
|---|---|
| igraph, 2 iterations | 47 |
| NetworKit | 34 |
| `leiden` as first written, 4 iterations | 60 |
| `leiden`, 4 iterations | 44 |

**The aim of twice NetworKit's speed is missed.** The last row differs from the one before it in two ways, which were not timed apart. A row's
neighbours are all looked up before any is added, so that their cache misses overlap, and a phase ends when 1 block in 256 moves, not 1 in 1,000.

Both rows are of a version in which each row of links was an allocation of its own, so that a contraction could free rows as it went. That took 13% of the
time, and seems to have left the heap in pieces: in one run of `crates/algorithms/tests/footprints.rs`, `summary` and `cycles` then took up to 6% more than their footprints when they ran
after `leiden`. Rows are now in a few long arrays, which has not been timed.

What is left:

- Links of the first level could take 4 bytes rather than 16, and a few passes over all blocks are on one thread.
- The last iteration only shows that there is nothing to gain.
- A turn takes five barriers on several nodes. On that host the first version took 11 s for `power-law` on three nodes of one thread, and 1 s on
  one node of four, and 22 s against 4 s for the smaller planted graph. A graph that fits on one node is best run in a group of one.
- A level's links are on the nodes of their blocks' leaders, and nothing evens them out. The footprint allows a node two levels and a little more, each the size of its share of the first.

**A wrong guess.** Blocks that move together were expected to cost modularity, so that more turns or damping would be needed. Sixteen turns were
within 0.004 of igraph at the first try, and were not tuned.
