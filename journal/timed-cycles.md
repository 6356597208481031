# Cycles in time order, from every vertex

**The problem.** `cycles` up to 5 flagged 65% of a simulated bank's accounts. A ring's payments follow each other within hours, so the question has to be
asked in time order, within a window, and of every account. The untimed method does not carry over: it keeps a bit for each of 128 landmarks, and here a
path needs two times.

## The options

| design | |
|---|---|
| A search from each source, for each of its rows | It is what the reference does. Every account that pays a merchant reads that merchant's day again |
| A lane for each source, in `edge_map_with` | Not built. Messages would merge, but 3e9 sources at 16 a time are 2e8 rounds |
| **A search from each cycle's first vertex in an order that has hubs first** | Chosen. A hub's rows are read only by greater hubs, and a small account's search enters none |

A source need not be the pivot, so a vertex joins a path to the pivot with a path from it. Each keeps only the paths that no other beats in both times,
which bounds a level by the number of rows. The labels cannot merge, so they travel by address and not by message slots, and they carry times. That is the
one place where something of an edge's value crosses the network in a superstep.

**Memory.** A batch of pivots is one superstep, and aims at a quarter of a fixed room. One that overflows drops messages and is done again smaller. What it
had found is kept, since every such cycle is real. A batch of one pivot is never cut, and may take what its node has.

**Members** are on *any* shortest cycle, even one whose path is beaten. So they cannot be read off the labels. A second run takes each search on past the
source, and enters only vertices where the other search completes a cycle of the source's length.

**One ring's payments.** A witness for each row of the output would be up to 19 more columns, and the untimed method has none to give. Asking `edges --at`
hop by hop has no bound at a hub, and cannot apply `where`. So `--path-to` runs the job again from one source. It costs a reading of the rows.

## Figures

`benchmarks/money`, on the payments graph of 1e7 rows over 30 days, on one node of four threads. Cycles are of up to 5 rows within a day. The host was
three to four times oversubscribed, so these are core-seconds. Both versions found 28,107 sources.

| | all rows | rows above 200, with members |
|---|---|---|
| both searches to 4 rows | about 43, in one run | 1.4 to 1.6 |
| meeting in the middle | 25.7 to 27.6 | 1.8 to 2.9 |

Meeting in the middle sends only those paths beyond half the length that the other search can complete. It costs where levels are small anyway, and saves a
level of five, two of six and four of ten.

IBM's parallel cycle enumeration took 80 s on three cores for another graph of 1e7 rows, and was not run on this one. At 1e6 rows, which the first version answered in 2.7 core-seconds,
snapml's `GraphFeaturePreprocessor` had not ended after 200 s on a share of one core. It counts all cycles of up to 5 within the day, in any order, so neither is the same question.

**Wrong guesses.**

- Progress was first counted in pivots. It stood at 0.0% when half the time had gone, since the hubs come first. It now goes by degree to the power of 1.5.
- A small graph was first done in one batch. The simulation then never resumed such a job, as it had no checkpoint to speak of.
- Degree was taken to tell the hubs. A pair with a million rows has a degree of 1, so a label now goes only once to a neighbour that is paid again and again.

**What is left.** Such a pair's rows are still scanned by each pivot that reaches it. Each shard's timeline is sorted by one thread. Timelines take 32 bytes a row,
and memory is reserved for all rows whatever `edge_where` keeps.
