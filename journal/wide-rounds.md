# Betweenness in rounds of up to 64 sources

## The problem

A round had sixteen lanes, and kept a 64-bit number for every vertex in each. The night's 209 sources took 13 rounds, each of which read most edges twice and had its own barriers.
On many machines [the barriers cost more than the computing](paths-on-machines.md#waiting). More lanes of the same kind would not have fitted.

## Options

| option | verdict |
|---|---|
| Rows of 32 or 64 lanes | Not built. They take two or four times the memory |
| Rows of 32-bit numbers | [Rejected before](gathering-paths.md), since a row that is added to several times is rounded each time |
| **Levels that hold numbers only for the pairs of vertex and lane that they reach** | Built. A sum is complete before it is stored, so it is rounded once. A prototype on one thread went from 12.8 to 8.0 core-seconds between 16 and 64 lanes, and from 60 heavy levels to 21 |

Nobody knows beforehand what such levels take. It is about 5 bytes for a vertex and lane in a shallow search, and 14 in a deep one. So a width is now an amount of memory, and a round has as many sources as are likely to fit in it,
up to four times the width. Its store may refuse. The round is then given up and begun again in fewer lanes, and one lane always fits. The proof of the error bound is in `paths/formats.rs`.

## Figures

All are the night's 20 jobs on one host, whose load was 100 to 400 on 32 cores. Processor times of one build differed by up to a fifth, and each is from one or two runs. Bytes and supersteps repeat.

| before, and after this and [the numbering](batch-profile.md) | core-seconds | supersteps | MB sent | MB of state |
|---|---|---|---|---|
| `lifted`, 5e7 edges, 1 × 4 | 15.0 to 18.7, then 11.9 to 14.1 | 1,049, then 386 | | 1,362, then 900 |
| the same, 16 × 1 | 39.6 and 44.4, then 30.9 and 31.4 | 567, then 257 | 344, then **409** | 964, then 862 |
| payments, 2e7, 8 × 1 | 6.1, then 4.9 | 128, then 58 | 81, then 82 | 271 in both |
| `rough`, 2e7, 8 × 1 | 14.1, then 12.3 | 600, then 237 | 165, then **185** | 364, then 317 |
| one source on Graph500, 3e7, 8 × 1, median of ten | 0.60, then **0.74** | 14 in both | 4, then 3 | 68, then 61 |

One earlier run on one node took 28.3 and is left out. The processes' peaks did not fall: they are up to 14% higher. Answers on each of the four graphs were checked against the reference, though not after every timed run.
So were those of a night on payments in which a node was killed, and of some 600 random small cases with lowered thresholds, which resumed on other layouts and in fewer lanes.

**What the width buys,** on `rough` at 2e7 edges and 8 × 1:

| most lanes | 16 | 32 | 64 |
|---|---|---|---|
| core-seconds | 18.2 | 14.4 | about 13.5 |
| supersteps | 542 | 314 | 243 |

The rows took 15.5 and 600 at that hour. **So at sixteen lanes the new levels are slower than rows,** and the gain is all from the width.

**On real machines it first gained nothing.** The tenth's batch on 16 × 8 took 232 s, where other machines had taken 206 s before, and all 200 answers were right. The scheduler still gave a pass as many
sources as its width, so its rounds were narrow.

## What went wrong

- **The first build was no quicker than the rows:** 16.0 core-seconds on one node, against 15.0 to 16.3. It spread a sender's numbers over the lanes with AVX-512's masked load, which waits even for cache lines that its mask takes nothing from.
  We had prefetched only the lines with numbers. A small program took 23 to 32 ns for a sender that way, and 11 to 13 with all lines prefetched. Besides, the loop over a row's registers was not unrolled,
  and a locked instruction waited for each earlier store. Mending the three gave 11.9.
- **A lone source took 1.45 times as long,** since it paid for masks of lanes that it had no use for. With a plain number for each sender, three comparisons gave 1.17, 1.2 and 1.5. The last had the gather below.
- **Lanes that had to wait sent their numbers twice.** Lanes are aligned so that they swell in the same step. One that had leapt was found out only after it had sent. It is now withheld until the barrier has decided, which took `rough` from 189 to 185 MB.
- **A round that did not fit could be tried for ever.** The lower cap on lanes was forgotten at each restart. Checkpoints now hold it.

## What did not help

| tried, on `rough` | MB sent |
|---|---|
| A lane has swollen at one edge in 128, 512, **2,048** or 8,192 | 211, 193, 189, 186. At 128 a round on payments did not fit |
| Targets ask once the frontier, times a half, one, **two** or eight, outweighs the unseen vertices | 210, 196, 193, 188. The last had the higher threshold above |
| Taking a pushed entry to cost three times a pulled one, or **five** | no difference in time |

Testing eight senders with one AVX2 gather, in the sieve's first stage, took a lone source from 0.74 to 0.72 core-seconds. That is within the noise, so it was not kept.

## Open

- **A lone source is a fifth to a half slower than with rows,** where we allow a tenth. Its profile is flat: the sieve has a sixth, fresh pages a tenth and the sums 7%.
- **`rough` sends 12% more than with rows, and `lifted` 19%.** We have not found why. `rough` does so at sixteen lanes too. `lifted` sent 371 MB before the threshold for swelling, the withholding and the slots' room were changed,
  and those were tuned on `rough` alone. One suspect is that all lanes of a step ask or none does.
- One thread now merges or spreads all of a hub's message slot. All threads used to share that.
- A round that is given up leaves no line in the log.
- A step no longer does its local half while its messages travel. With a third to a half of the barriers we expect that to be the smaller effect, but it has not been measured on real links.
- The aim of three times Gemini's speed for a lone source is missed. It was 1.9, and was not measured again.
