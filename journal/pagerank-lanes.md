# Fewer lanes for the same PageRanks

*Superseded in part.* The lanes are now those of a [walk](pagerank-walk.md). Jobs that differ only in damping still share one.

**Problem.** PageRank was two fifths of the night, and its cost goes by lanes times iterations. The report of each pass showed
two kinds of waste. The standard night's 36 distinct jobs took three passes, the last with four lanes at half the cost of
sixteen. And two jobs of 30 iterations kept a 16-lane pass going for ten iterations that cost as much as full ones.

## Options

| option | verdict |
|---|---|
| Stop early once the ranks have settled | Not built. The contract is *exactly* n iterations to 1e-6 at every vertex, and one closed pair of vertices in a filtered graph settles only as 0.85^k |
| Send changes, in 16 bits once they are small | Not built. By our estimate only the last third of the iterations would qualify, and the proof of the error bound would be lost |
| A compact graph for each filter | Not built. It saves the edges that a filter drops, but gives up sharing, which saves more ([kernels](superstep-kernels.md)) |
| **One lane for all jobs that differ only in damping and iterations** | Built, 86f550f |
| **Move the lanes that are left to narrower state** | Built, 86f550f |
| Put personalised jobs together, and skip vertices whose ranks are still zero | Built and thrown away uncommitted. Two early iterations fell from 60 ms to 40, but it parted the long jobs again, and the total did not move (86 and 90 core-seconds against 90 and 81) |

Iteration k changes the ranks by d^k times a vector that does not depend on the damping d. So the ranks for any smaller damping
are a weighted sum of one lane's iterations, and the weights are positive, which keeps the [error bound](narrow-numbers.md).
The first form we thought of took differences between iterations. It is the same sum, but cancels, and has no such bound.

## What it gave

The standard night's 40 PageRank jobs, 8 nodes × 4 threads, before [placement](placement-of-vertices.md). These runs were not verified;
`phantom bench --jobs FILE` runs the same jobs and verifies them.

| | passes | supersteps, of which 16 lanes wide | GB sent | core-seconds, one run each, in turn |
|---|---|---|---|---|
| 6812ba5 | 3 | 73, 52 | 21.2 | 202 |
| 86f550f | 2 | 63, 42 | 17.1 | 164 |

That seed is lucky: its jobs fall into exactly 32 lanes. A night in which every job has its own filter gains only from the narrowing.
A sweep gains most. Sixteen dampings over ten iterations took 0.45 s and sent 269 MB, where one took 0.41 s and sent the same.

A pass now fills first with jobs that have the first one's parameters (b276470), which put both long jobs in one pass and saved
its twin ten more supersteps.
