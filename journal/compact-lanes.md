# Compact copies for PageRank's small lanes

## The problem

The standard night's 40 PageRank jobs are 32 lanes, which ran as two walks of sixteen. The smaller sixteen have 5 to 46% of the vertices each, and together 8% of the edges that all lanes read.
Their rows were four fifths zeros. Yet they took a third of the time and nearly the memory of the larger sixteen. In a pass of width 8 they took two turns, and at width 4 four.

## Options

| option | verdict |
|---|---|
| Number only the vertices that are in any lane | Not built. The sixteen together have 78% of the vertices |
| Rows that hold only the lanes that a vertex has | Not built. Every entry would need a mask and an offset, which is a second miss. The larger sixteen are 84% full |
| Reserve less for a pass of small lanes | Not possible as it stands. Memory is reserved before any filter has been evaluated |
| **A copy of each lane's subgraph, in the memory that was reserved for rows** | Built |

So a width is now an amount of memory. A walk counts its lanes' vertices, and tries copies if a vertex of any lane is in at most 1.25 √width of them. Nothing can bound a subgraph's edges by its vertices, since a filter
may keep just the hubs. So the copies take their bytes from a counter as they are made, and if any node runs out, the walk has rows after all. The outcome goes into the history, and a replay follows it.

A lane numbers its masters and its message slots by their rank among the marks, so one array holds shares, bases and arrivals, and a run of slots is a column already.
The out-degrees come from counting the copy's entries, and only read copies send theirs back.

**Checkpoints** hold the shares that each lane has, in one form for rows and for copies. A pass that resumes takes rows whenever they fit, since those are sure to. If its lanes are more than its width it must make
copies again, on a layout that may be less even. The first attempt therefore leaves a quarter of the room unused. If they still do not fit, the checkpoint is refused, and the open jobs start again.

## Figures

**At full width the copies have gained no time that we can tell from the noise, or from the numbering's gain.** These are the night's PageRank jobs on one host, whose load was 100 to 400 on 32 cores. Each time is of one run, and runs of one build differed by up to a fifth.

| before, and after this and [the numbering](batch-profile.md) | core-seconds | MB sent | MB of state |
|---|---|---|---|
| `lifted`, 5e7 edges, 1 × 4 | 12.6 and 14.2, then 11.4 and 12.0 | | 920, then 545. The numbering alone gave 568 |
| the same, 16 × 1 | 28.3 and 32.8, then 28.9 and 30.7 | 1,460, then 1,484 | 981, then 881 |
| payments, 2e7, 8 × 1 | 12.3, then 11.7 | 597, then 603 | 324, then 323 |
| `rough`, 2e7, 8 × 1 | 12.6, then 12.1 | 628, then 656 | 376, then 353 |

The prototype had promised two fifths of the smaller walk, or about a seventh of these times. What remains is that a narrow pass takes its small lanes in one turn, which the tests show in supersteps and which has not been timed.
Answers on all three graphs were checked against the reference, though not after every timed run.

## What went wrong

- **The first rule never chose copies for the night that they were built for.** It allowed 4 lanes a vertex, and the night has 4.3. We had guessed about 3. Only the profile showed it, since the answers and the bytes were the same.
- **The first sum of a row took 2.6 ns an entry.** It ended a row without a branch, by masking the bits of the running sum. That moves the sum to an integer register and back, in the chain that every entry waits for. A product with 0 or 1 stays where it is. That change was not timed by itself.
- We had expected the copies to lower the pass's peak. At full width they cannot, because the larger sixteen come first in the same pass. They lower the width at which a pass is still quick.

## The code for the wire

A third of PageRank's time on 16 nodes is its code for the wire, and a prototype in AVX-512 had shown a code by rows to take 7.4 ns a value against 12. It gives each lane a stream of bits, so nothing is turned into columns.
The build targets AVX2, and all nodes must write one format. So we wrote it over arrays of eight numbers, as the rest of the walk is written.

| ns for a row of sixteen values, in the cache | writing | reading | bits a value |
|---|---|---|---|
| by rows, with the guess from the trend | 111 to 142 | 117 to 134 | 17.46 |
| the tiers alone, as they were | 28 to 32 | 10 | 17.43 |
| **the tiers, with each place of a group filling words of its own** | 14 to 18 | 9 to 11 | 17.43 |
| the same two, on columns of 21 values in place of 219 | 77, then 74 | 26, then 39 | 18.98 |

These are three runs of a small program on a busy host, and every row came back. The compiler did not keep the streams in vectors, with AVX-512 allowed or without. Written by hand it would need three versions,
beside the columns that long walks and compact copies still use, for about 3% of a batch. **It was not built.** But the comparison showed that writing a tier took three times as long as reading it, because eight numbers were packed
one after another. Packing them side by side gets about a third of that gain, on every processor and for every kind of walk.
It seems to cost bytes in real batches, which the small program did not show: `lifted` on 16 nodes sent 1,450 MB before it and 1,484 after. A tier now ends on a whole word in each of eight places.
