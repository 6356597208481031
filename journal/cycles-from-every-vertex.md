# Cycles from every vertex: fewer supersteps, and less memory

## Without a time

**The problem.** Landmarks take 128 vertices at a time, so the supersteps grew with the graph: 19,550 for cycles of up to 4 among 500,000 vertices. Most were too small for a second thread.

| design | at 4e6 rows and 200,000 vertices |
|---|---|
| Landmarks alone | 2.8, 7.7 and 18.7 core-seconds for lengths of up to 3, 4 and 6 |
| [The timed method](timed-cycles.md) with all times equal, one length after another, from the sources that were still open | 22, 198, 83 and 8 core-seconds for the lengths 3, 4, 5 and 6. Tried through `uses` and a constant column, with no new code |
| Wider landmarks | Not built. It divides the supersteps by 4 for 4 times the memory, and they still grow |
| **Landmarks for the hubs, and then each source's own two balls** | Chosen |

The timed method was expected to win, since its order keeps searches out of hubs. It lost because a hub's *own* search is huge, and 128 of those cost landmarks about as much as one.
Without its hubs the graph has small balls, and a source then needs to learn only of its own cycles, so nothing is retraced.

A round of landmarks is taken while it saves the balls 16 messages for each edge. If fewer than 512 sources' balls fit at once, landmarks take over again, so a graph
without hubs and with long cycles costs about what it did. A job with `sources` keeps to landmarks, and so does not reserve the lists of neighbours, which take 16 bytes an edge.

On one node of four threads, as seconds, core-seconds and supersteps. Each is one run on a host that was two to three times oversubscribed, so the seconds only show how many threads were used.

| | before | now |
|---|---|---|
| 200,000 vertices, up to 3 | 2.7, 2.8, 6,419 | 0.9, 2.7, 681 |
| up to 4 | 6.6, 7.7, 8,168 | 2.3, 6.2, 871 |
| up to 6 | 15.5, 18.7, 11,616 | 4.5, 11.9, 1,252 |
| 500,000 vertices, up to 4 | 23.1, 26.4, 19,550 | 3.2, 10.8, 408 |
| their rows above 200, up to 6 | 5.7, 6.3, 4,517 | 2.4, 5.9, 500 |

Most of what is left is one round of 2,000 to 4,000 landmarks, so a threshold of 4 messages gave the same supersteps as 16. A superstep of balls has six barriers or more.

**A cliff,** which the test of footprints found, and which was mended after those runs. Landmarks were a sample of the best connected few thousand. With four hubs among 450,000 equal vertices, the sample missed the hubs. Every
ball was then huge, but batches shrank to fit and never overflowed, so they did not give up. Now all that are clearly best are chosen, and balls give up by how many would fit.

## In time order

**The problem.** A job reserved about 100 bytes for each stored row, however few passed: 32 for timelines, 40 for the relay's room, and the rest for values and blocks.

| design | |
|---|---|
| Count the passing rows first, and plan again | Not built. It does nothing for the usual question, which has no filter and a day's window |
| Rows of 12 bytes | Not built. A time may need all 64 bits |
| **Slices of time, and a smaller room** | Chosen. A cycle lies within the window, so slices that overlap by one window lose none |

Every relay is promised 8 bytes an edge, and may be granted 32 more. At first every job with a window was promised timelines for a quarter of the rows. The test of
footprints refused that: with a window of 30% of the time, a slice has two thirds of the rows. Promising all rows failed it again, since on a star the one hub's labels need the old room.
So the old promise stands where it can be kept. The small one is the last resort, like streamed copies, of a job that would otherwise be refused.
The slices end at the quantiles of 256 rows with the least hashes. Equal lengths would let one row from 1970 put all the others in one slice. A job that must hold more than it was
promised takes what its node has, and is otherwise stopped and run again alone, as any pass is whose estimate was too low.

At 1e7 rows on one node, cycles of up to 5 within a day were refused below 1,139 MiB, and now below 571. In 600 MiB the node's peak was 439, and the job took 35 core-seconds, against 25 in one slice.
Cycles of up to 10 with no window, under a filter that keeps all rows, were stopped at the limit of 572 MiB and failed alone, with a peak of 563.

## Peers

No peer asks quite this question. IBM's parallel cycle enumeration and snapml's `temp-cycle` list every cycle in time order within the window, of any length. Its `lc-cycle` lists those of up to 5 in any
order. `python3 -m benchmarks.money jobs --peers --ibm PROGRAM` stops a peer after four times Phantom's slowest run, and does not count its loading. All had the same four cores.

| seconds at 1e6 rows, before the changes above | Phantom | snapml | IBM, three settings |
|---|---|---|---|
| up to 5 within a day | 1.64 to 1.83 | both stopped after 7.3 | all stopped after 7.3, and six settings in another trial after about 15 |
| the same, of the rows above 500 | 0.13 to 0.17 | 0.27 and 0.39 | 0.009 to 0.022 |

So Phantom is over four times as fast where there are hubs, and IBM's is about ten times as fast on a sparse selection. There the peers were given only the passing rows, while Phantom read all and stored its result.
Raphtory's `temporally_reachable_nodes` was stopped after 11 s where `temporal_reach` took 0.16 to 0.55, and at a depth of 3 after 5 s against 0.1.
