# Betweenness: a cheaper level, and why its rows stay at 64 bits

The rows have since given way to [levels in wide rounds](wide-rounds.md). Finding the edges before touching numbers has stayed.

## The problem

[The first design](shortest-paths.md) removed the cliffs, but on shallow graphs it was no cheaper than `37d3a4b`, and over twice the plain program that is our limit.
We traced each level's processor time at `481b9b3`, on payments at 5e7 edges and 1 × 8.

| | core-s | what it did |
|---|---|---|
| forward | 3.8 | read 247 million entries, of which 80 million lay on a shortest path, in 3.2 lanes each |
| backward | 2.7 | read 226 million to find the same 80 million |
| setting counts aside, and the equation | 2.0 | |
| the rest | 2.1 | fresh pages, listing each level, the outputs |

An entry cost about 3 ns, and an edge on a path 23 ns more, or 40 ns if it was pushed. Every such edge went through a buffer and a lock, even when one thread owned its target. Between nodes,
another eighth of the time went on writing and reading numbers one at a time.

## The design

| change | why |
|---|---|
| A row that pulls, and a message slot, sum in registers | They need no lock, and write once for a row in place of once for an edge |
| Entries are sifted eight at a time, and mirrors and unwanted rows are dropped before any mask is read | On several nodes, half of a list may be mirrors |
| Message slots that are close together are swept, as masters already were | Their rows are short, so finding one cost more than reading it |
| Rows are fetched ahead into the second cache | A loop that only gathers 64 of every 128 bytes, from 400 MB, took 10.5 ns a row against 15.2 |
| A batch has one format, and its numbers are packed in vectors | Counts take as many bits as the largest of eight. That also sends 4 to 8% fewer bytes |
| The equation is applied lane by lane, and counts are set aside only for the lanes that a level has | It is simpler than vectors of all lanes, and took 0.6 core-seconds against 1.0 |
| Targets ask only if the next level should weigh half as much as they do | A request costs what the unseen vertices weigh. On `layers` it cost more than it saved |

## Figures

The betweenness jobs of the nights at 5e7 edges, by `submit --wait --groups 1`, as `benchmarks/per_algorithm.py --only betweenness` runs them. Each build had a cluster of its own, and they took
turns three times. These are medians of core-seconds. **The host was shared,** at a load average of 28 to 108, and our eight cores were not ours alone.

| | `37d3a4b` | `481b9b3` | `7dbc555` | the limit, in mapped memory |
|---|---|---|---|---|
| payments, 1 × 8 | 14.7 | 11.8 † | 8.5 | 4.4 |
| chung-lu, 1 × 8 | 13.2 | 16.3 † | 8.6 | 6.1 |
| geometric, 1 × 8 | 14.1 | 9.5 | 6.0 | |
| rough, 1 × 8 | | 32.2 † | 21.6 † | |
| payments, 4 × 2 | 19.3 | 14.6 | 11.8 | |
| chung-lu, 4 × 2 | 24.3 | 20.8 | 16.8 | |

† The scheduler took the starved cores for idle ones, and cut the jobs into two or three passes in most of these runs. In one pass, `481b9b3` took 10.5 on payments and 12.1 on chung-lu
outside the kernel, against 9.0 and 8.3.

**So it takes 0.65 to 0.8 of what it did, and 0.4 to 0.7 of `37d3a4b`. The aims were to come near the limit and to halve it on several nodes, and both are missed.** No part has much over a fifth of the
profile any more. Half of the adding, and nearly half of the sifting, is a wait for memory.

One job alone, of eight sources, in the median of seven runs against release 0.1 (`32c87b2`):

| | seconds | core-seconds |
|---|---|---|
| payments, 1 × 8 | 0.25 against 0.29 | 1.6 against 1.4 |
| geometric, 1 × 8 | 0.23 against 0.29 | 1.4 against 1.3 |
| chung-lu, 1 × 8 | **0.32 against 0.28** | 2.1 against 1.4 |
| chung-lu, 4 × 2 | 0.59 against 0.61 | 3.6 against 3.4 |

Seed 5305 of [the random nights](rough-night.md) takes 1.59 s against 1.58, and sends 128 MB where it sent 178. We had expected it to need a dense step. It needed fewer requests.

## Rows of 32 bits

Sixteen lanes would then be one cache line. To find the most that this could give, we built it with no regard for the error bound: `f32`s that are added to in place. It gives wrong answers, so it was not committed.

| core-s, two runs | rows of `f64` | rows of `f32` | peak GiB |
|---|---|---|---|
| payments, 1 × 8 | 10.3, 9.1 | 7.7, 8.2 | 0.95 → 0.80 |
| chung-lu, 2 × 4 | 22.1, 21.9 | 16.6, 15.2 | 1.6 to 1.85 → 1.25, in two or three passes |

That is a fifth to a quarter, and a sound design would keep only part of it. A number that is added to in place is rounded once for each term, so a sum must be made somewhere else.

- Forward, exact 32-bit counts can be added in place. But grids and road graphs outgrow them within tens of levels, so a second kind of row is needed, or a restart.
- Backward, what arrives from other nodes needs `f64` sums for the whole level, or else the level's messages must be held. A heavy level has over half of all pairs of vertex and lane. So that
  takes back most of the memory, and a read copy's members would be added to no faster than now.
- Thin levels would need their own `f64`s, since 60 roundings use up the bound.

We estimated a sixth in time for three formats in place of one, and did not build it. Storing only the pairs that a level has fails in the same place: on the way forward they are not known until the level is over.

## Also tried

| | result |
|---|---|
| Reading only those lines of a row that have a lane | In a loop that only gathers, it was no quicker than reading both. Pushing still chooses, since it writes them |
| Claiming a line before writing it, which paid in the first design | No gain any more. We suppose that it served pushes to hubs within a node, and heavy levels now pull |
| Reading masks one by one, in place of the gather instruction | The same to a third slower in the sift, within much noise |
| Pushing only at a third or a sixth of the targets' weight | No gain at 16 lanes, and at four lanes a third was 5% slower than two thirds. It is a half |
| Listing the unseen vertices once they are few | Removed. It saved nothing that we could measure |
| Eight lanes | 1.0 to 1.2 times the core-seconds on 4 × 2, and twice the barriers. Four lanes take 1.4 to 1.8 times, and two 2.5 |
