# Rounding ranks at random, and guessing them

*The random rounding has been taken out, because [it could miss the tolerance](bugs/random-rounding-misses-tolerance.md). The guesses remain.*

## The problem

At [the tenth](the-tenth.md) PageRank is bound by the links, and sends 315 GB. A link carries 160 MB/s for eight cores, so one bit of one
value is worth six core-nanoseconds of waiting. [The last attempt](pagerank-bytes.md) had rejected coarse early steps and an absolute floor, since
the errors of all slots may meet at one vertex.

## What that argument missed

They may meet, but if each is right on average they cancel. And the tolerance, 1e-6 × max(x, 1/n), is never below 1e-6 × √(x/n). So let a slot round
its value y at random, to a grid whose gap is √(κy). The *variance* that it causes is then in proportion to y, and flows through the graph as rank does. Whatever
the graph, a vertex that ends with rank x has a variance of at most κx/4 from each step, times the damping of the steps that follow.
`walk/precision.rs` has the whole argument. Small values and early steps are cheap, with no assumption that the graph mixes.

The price is that the bound is a probability: below 1e-9 that any vertex of a job misses, on the worst graph, if the hash that makes the random numbers is
as good as random. Its seeds are fixed, so that a simulation replays. A risk of 1e-4 would have saved only 0.2 bits.

Three things had to be got right:

- A read copy passes one error to all its members, so it needs a finer grid. Its node tells the sender the logarithm of their number, once.
- A merging mirror's sum is rounded twice. Both roundings must be at random, or the first takes half of the budget.
- A value keeps at least nine bits of fraction, so tiny ranks stay in order and none becomes zero.

## Counted first

All that one node of 16 received in an eighth of its slots, during the night's PageRanks at 5e7 edges. Seven lanes of the larger walk, over 20 steps:

| bits a value | lifted | rough |
|---|---|---|
| as it was | 18.3 | 17.4 |
| **the grid** | 16.0 | 15.3 |
| **and a guess from the last change and a rate of growth** | 14.2 | 13.6 |
| *with an ideal code for widths in place of tiers:* | | |
| the grid | 15.2 | 14.6 |
| and growth alone, which needs no memory | 14.7 | 13.9 |
| and a fixed 0.75 of the last change alone | 14.4 | 13.9 |
| and both, fitted | 13.5 | 12.9 |
| that, fitted for each kind of slot | 13.4 | 12.8 |
| that, with the slot's earlier widths as context | 13.2 | 12.7 |

Two, four and eight earlier changes saved 0.1 to 0.3, 0.3 to 0.5 and 0.5 to 0.6 bits more than one. Prediction had been rejected for taking another row for each slot. But a guess that gains two bits
needs only four itself, so a change is kept in one byte, and only for the lanes that a slot carries.

**Wrong guesses.** We expected personalised lanes to lie far below 1/n and to lose most of their bits. Their median slot carries 1/25 of 1/n, against 1/11 in a global lane.
And we expected the late steps to be nearly free once predicted. They still take 9 to 11 bits, because rank keeps arriving down long chains.

**Not built.** Subtractive dither on a true square root would save about 1.1 bits more by our reckoning, for three square roots in `f64` for each value. An entropy code would save at most 0.7, and is scalar.

## Built

The codec itself, on all sixteen lanes of that recording. Its guesses gain 1.7 and 1.1 bits.

| bits a value | lifted | rough |
|---|---|---|
| differences of whole values | 19.5 | 18.7 |
| the grid | 16.3 | 15.8 |
| and the guess | 14.5 | 14.7 |
| the grid where slots remember nothing, which had taken about 31 | 22.2 | 22.6 |

The first row has one bit more than a lane of 20 steps had sent, so the gain over the last design is a fifth.

The night's 40 PageRank jobs, with `phantom bench --in-cluster --groups 1` and one thread a node, against ed4ce26a. Bytes include the copies of the outputs. The new
build's answers were verified on each graph. All ran on four cores of a host that was four times oversubscribed, so core-seconds, which include the load, are good only to a tenth.

| | sent, MB | state, MB | core-seconds |
|---|---|---|---|
| lifted, 5e7 edges, 16 nodes, TLS | 1,717 to 1,372 | 950 to 993 | 76 and 79, to 86 and 74 |
| rough with another seed, 2e7, 32 nodes | 1,150 to 917 | 428 to 463 | 46 to 49 |
| hyperbolic, 2e7, 8 nodes | 86 to 66 | 224 to 224 | 17 to 17 |
| Chung-Lu, 2e7, 8 nodes | 1,463 to 1,288 | 487 to 507 | 23, 27, 27 and 27, to 28, 31, 26 and 29 |

**On loopback it is a loss,** of up to a tenth of these jobs' processor time. Rounding and guessing cost about 2 ns a value, and spare 20 core-nanoseconds of a real link.
Chung-Lu gains least, probably because its slots merge many edges, and so carry values near 1/n. Sixteen lanes reserve 32 bytes more for each slot, though they use only what their filters keep.

## Numbers of 64 bits

Weighted jobs, and those of over 30 iterations, sent all 52 bits of their fraction. Slots now cut off as many as take less than 2^-23 of a result in all steps, which is 24 bits at 20 steps.
One job of 40 iterations on rough at 2e7 edges and 8 nodes went from 256 MB to 110. A job with a `tolerance` keeps every bit, since it must stop at the reference's iteration. So does
one whose weights are so extreme that shares may be subnormal.

## AVX-512

The same code is compiled twice, and chosen at run time (`walk/vectors.rs`). Summing and settling the 40 jobs on lifted at 2e7 edges, on one node, took 2.6 and 3.3 core-seconds without it, 3.1 and 3.1 with it in
the sums, and 2.5 and 2.5 with it in both. So the sums, which wait for memory, show no gain. Settling had spilled its sixteen lanes from the narrower registers.
