# Thirty-two bits on the wire, with a proof

*Superseded in part.* Each primitive now chooses its own format, and no pass starts again: see [one program a pass](one-program-a-pass.md). PageRank keeps this form and its proof. Betweenness has [its own](shortest-paths.md).

**Problem.** Ranks and path counts are nearly all of the night's bytes (42 of 47 GB at first), and answers must be within
1e-6 of the reference at every vertex, on any graph.

| format | bytes | verdict |
|---|---|---|
| `f64` | 8 | Always right. Kept for what the narrow format cannot promise |
| 64-bit fixed point | 8 | The same bits on any layout, but its error is absolute. A personalised job can give a vertex of tiny rank a million in-edges, each losing 1e-19, against a tolerance of 3e-16 at 3e9 vertices. Not built |
| `f32` | 4 | Rounds by 2^-24. Twenty iterations with two roundings each could reach 2.4e-6. It would probably pass every test, and cannot be proved. Not built |
| no sign, 7 bits of exponent, 25 of fraction | 4 | Rounds by 2^-26. Chosen |

Every quantity is positive and is only added and scaled, so relative errors add and never grow. A value is stored at most
twice a superstep, by its owner and by a merging mirror. 62 roundings and the output's `f32` come to 9.84e-7. So PageRank is
narrow up to 31 iterations and `f64` beyond. Sums are always `f64`. Holding them scaled to the bottom of `f64`'s range makes
widening one shift, and sixteen lanes one cache line.

**Betweenness** cannot know its depth beforehand, so it tries and checks. Path counts below 2^26 are exact in this format,
which allows 31 levels; larger ones allow 15. A sweep that breaks the bound adds nothing and is repeated in `f64`, and one
whose counts pass 1e290 is repeated with a 64-bit exponent. A deep graph loses at most one short forward search a pass.
On the standard night, 16 narrow lanes in place of 8 of `f64` took betweenness from 14.8 to 5.9 GB.

**The price.** Ranks are not bit-identical between layouts, or between two runs whose batches arrive in another order. A
stored result never changes, but a rerun may differ in its last digit.
