# An `edge_where` on every algorithm: derived layouts against masks

## The problem

Analysts ask about a window of time, and each picks their own. A night is fast because about 25 jobs share each pass, and a filter on the edges
gives each job another graph. [Reading the rows](edge-values.md) leaves a bit for each edge and job. The question was what to do with those bits.

- **A derived layout** filters the blocks and gives them to the usual builder. No kernel changes, but only jobs with one filter share a pass.
- **Masks** put a bit for each lane beside each entry of the lists. Jobs share as before, but each primitive must apply them.

## Figures

`benchmarks/edge_filters.py` on `generate --model payments --edges 3e7 --amounts`, on one node of four threads and 16 GiB. Every window keeps half
of the rows. The host was two to four times oversubscribed, so these are core-seconds. Every run that was not profiled is listed.

| | derived layouts alone | masks, at first | masks, as they are |
|---|---|---|---|
| PageRank | 1.5 | 1.3, 1.7 | 1.4, 1.5 |
| in one window | 1.8 | 1.8, 1.8 | 1.7, 1.7 |
| 16, in 16 windows | 32.1 | 9.5, 8.5 | 5.3, 4.9 |
| weighted, in one window | | 4.5, 4.7 | 4.3, 4.4 |
| the standard night | 20.9 | 15.8, 21.1 | 18.2, 18.6 |
| with 3 windows | 30.5, in 15 passes | 33.6, 40.0 | 25.5, 26.9, in 8 passes |
| with 200 windows | 179, in 200 passes | 53.1, 58.7 | 38.6, 43.7, in 21 passes |

Masks win both nights, so BFS, components, k-core and PageRank have only those. Commit 24ebd196 derives a layout for every algorithm. The first
column is that design with the second gain below, timed by switching the masks off. Derived layouts stay for all other algorithms, users' own among
them. Those run one job a pass anyway, apart from betweenness.

So 16 windows cost 3.0 times one, and the night with 200 costs 2.1 to 2.3 times the plain one, where the aim was 2. By the clock it was 2.5 to 3.1 times.
On four nodes of one thread and 1 GiB, where no edge numbers stay cached, one run each gave 26 for the night, 51 with 3 windows and 76 with 200.
They sent 925, 743 and 832 MB. Sixteen windows cost 11.4 there, and one 4.2.

A night that names no edge column took 17.9, 14.9 and 17.0, in turn with 16.9, 14.9 and 15.9 at 8f6c7d99. One PageRank took 1.46, 1.59 and 1.24, against 1.37, 1.38 and 1.60.

### On a quiet host

`benchmarks/edge_filters.py --only rank` at 705569b9, with 1e8 rows on 8 nodes of 4 threads. Three runs each, whose answers were not checked.

| | seconds | core-seconds | sent, MB |
|---|---|---|---|
| PageRank | 0.51, 0.48, 0.49 | 11.2, 10.8, 11.1 | 212 |
| in one window | 0.56, 0.56, 0.61 | 11.7, 11.9, 13.0 | 153 |
| 16, in 16 windows | 2.52, 2.52, 2.51 | 63.2, 63.4, 62.2 | 2,462 |
| weighted, in one window | 1.60, 1.15, 1.17 | 37.9, 26.6, 27.3 | 711 |

So weights take 2.4 times as long as none, where the aim is 1.5, and 16 windows 4.5 times as long as one, where it is 4.

## What each change gained

1. **A table of masks in the walk.** Testing each lane's bit looked like sixteen equal operations. The compiler made a branch of the highest,
   because that is a test of the sign, and scalar code of the next. Looking up eight words for each byte of the mask, and copying a list's masks as
   a slice, took 16 windows from 9.0 to 5.1.
2. **Smaller derived layouts.** The night's 16 jobs of betweenness spent a fifth of it deriving layouts. Those now also leave out a node's own edges
   whose ends fail every job's `where`, and a block between two of its shards is packed once. The gap between 3 and 200 windows, which is mostly these passes,
   went from 19 to 15. It was not timed apart from the other two.
3. **Peeling loads a row's masks ahead,** and sifts a whole chunk later. It fell from 5.4% of a profile to 4.6% of one that was a third shorter.

## Twins

Undirected work counts a pair once, by skipping the in-edge whose entry says that it has a twin. A window may keep just that one. Giving each lane its own flag would
double the masks. Instead a peeling's mask says whether *either* twin passes, and the flags stay as they are. Searches and forests do not count, and use plain masks.

## Weights

A walk's 32-bit shares cannot take raw weights. A rank divided by a sum of amounts has any size, and a third rounding in each step breaks the bound of 1e-6 after
20 steps. Dividing each weight by its source's total would mend the range, but totals differ between lanes with different `where`s. So a weighted walk has 64-bit shares, and
its degrees are sums, found by the backward step that already counts them. Weights near either end of a float's range are first scaled by a power of two.

**The aim of 1.5 times plain PageRank is missed, at 3.0,** or 2.5 once the edges' numbers are cached. Summing the rows in all steps is only 19% of that profile. Clearing fresh pages is 17%,
gathering weights from block order 12%, decoding two columns 8% and making plain rows 6%. Meeting the aim needs weights that stay in list order from job to job.
With little memory it took 6.4 times, because there was no room for plain rows and each step gathered the weights again. Those rows now get the room in which
the edges were numbered, which has not been timed.

## Wrong guesses, and what is left

- A job kept its bits after its layout had been derived. A peeling then made masks by the other layout's positions, and never ended. Only the timing of the first column showed
  it, since no algorithm that comes with Phantom both derives a layout and uses a primitive with masks. A user's could have.
- The night's profile is now flat. Each pass decodes its column again, and most number the edges again, at 19 ns each, because the node's cache is too small to keep the numbers.
- Betweenness has no masks. Its lanes are sources, and change jobs from round to round. Sharing its passes is what would bring 200 windows under twice the plain night.
- Masks take up to 8 bytes for each end of an edge and the numbers 4, beside a layout of 2.5.

## All of it on a quiet host

`benchmarks/edge_filters.py` on 32 cores, in seconds, with new windows in each repeat. Answers were not checked. The build is 95934bc0, whose quicker comparing and
folding of rows (29ee4384) are not in 0.2. The first weighted run also fills the cache of columns and edge numbers.

| | 1e8 rows, one node | 8 × 4 | 1e6 rows, one node | 8 × 4 |
|---|---|---|---|---|
| PageRank | 0.43, 0.40 | 0.58, 0.55 | 0.066 to 0.072 | 0.10 to 0.14 |
| weighted, in one window | 1.43, 0.69 | 1.56, 1.10 | 0.14, 0.081, 0.096 | 0.12 to 0.15 |
| in one window | 0.45, 0.44 | 0.54, 0.54 | 0.066 to 0.080 | 0.10 to 0.12 |
| 16, in 16 windows | 1.97, 1.95 | 2.77, 2.75 | 0.11 to 0.12 | 0.20 to 0.24 |
| the standard night | 5.7, 5.3 | 8.4, 8.2 | 0.38, 0.22, 0.25 | 0.59, 0.44, 0.48 |
| with 3 windows | 7.9, 8.0 | 10.6, 10.8 | 0.50 to 0.55 | 0.56 to 0.58 |
| with 200 windows | 13.4, 13.0 | 16.7 | 0.78 to 0.88 | 0.85 to 1.00 |

**At 1e8 rows all three aims are missed.** The profiles are at 3e7 rows on one node.

- **Weights take 1.7 and 2.0 times, for 1.5.** Gathering them from block order is 17% of the job, at 7 ns an entry, once for the degrees and once for the rows.
  Sums of 64 bits take about a third longer than plain ones, and on 8 × 4 send 585 MB for 167. Narrow shares would have to carry weights.
- **16 windows take 4.4 and 5.1 times one, for 4.** One window's plain rows have half the edges, and read 4 bytes for each. Sixteen have nearly all, read a
  cache line for each, and spend a fifth of the job unpacking the lists in every step.
- **200 windows take 2.4 and just over 2.0 times the night, for 2,** or 1.7 and 2.0 in core-seconds. Deriving 16 layouts for betweenness is about a fifth, clearing
  pages 5%, and comparing times 4%. Comparing 64 rows in a loop of fixed length took that last only from 4.3% to 3.6%. Masks for betweenness were not built.
