# Fewer bytes for PageRank

*[Prediction from history](random-rounding.md) has been built since.*

## The problem

On 16 real machines PageRank sent 357 of the passes' 466 GB. There a gigabyte takes a link for 3.3 s, and costs 7 core-seconds in the tunnels. So a
bit less for each value is worth about a nanosecond of processor time, before any waiting.

## What is in the differences

We recorded all that one node sent to one peer during the night's PageRanks, at 2e7 edges on 8 nodes, and counted codes on a sample of 1.3 to 1.4 million values.
Differences shrink by only 0.7 bits a step, and are still 17 bits wide in the twentieth.

| bits a value | lifted | rough |
|---|---|---|
| one width for sixteen, as it was | 21.3 | 21.1 |
| one width for eight, in half a byte | 20.1 | 19.8 |
| two tiers, cut at a fixed quantile | 20.2 | 19.9 |
| three | 20.1 | 19.7 |
| **tiers with the best cuts for each run and lane** | 19.3 | 18.9 |
| **that, with one bit less of precision** | 18.4 | 18.0 |
| an ideal code for each value's width, with a free table | 17.8 | 17.4 |
| best tiers, after a linear prediction from the slot's last difference | 18.2 | 17.9 |
| from its last three | 18.0 | 17.8 |
| from its other lanes | 18.7 | 18.7 |

Fixed quantiles fail in the first steps of a personalised lane, where most differences are zero and the rest are 32 bits wide.
Prediction from history takes another row for every master and slot, half as much memory again, for 6%. A code for widths would be scalar, and we estimate that it would cost about what its bit saves.

## What was built

**Tiers** (`walk/tiers.rs`) use the vector operations that the layout already had. The cuts come from a small dynamic program over a histogram of widths, and serve
for sixteen times as many values as they were chosen from. They are written in the batch, so a reader needs no history.

**Precision by lane** (`walk/precision.rs`). The [proof](narrow-numbers.md) allows 60 roundings of 2^-26, which a lane of 30 steps needs. A lane of 20 steps may
round its slots twice as coarsely for the same bound, one of 12 four times, and one of 6 eight times. Masters keep all their bits. Ties round to even,
since with one bit dropped half of all values are ties.

The night's 40 PageRank jobs on lifted at 2e7 edges, 4 × 8 at `--groups 1`. One run each on an overloaded host:

| | sent, MB | packing and unpacking, core-s of about 27 |
|---|---|---|
| before | 1,266 | 2.7 |
| tiers | 1,138 | 3.3 |
| tiers, and precision by lane | 1,103 | 3.3 |

So 0.6 core-seconds buy 163 MB. On loopback that is a small loss of processor time. On the real machines it would save 1.1 core-seconds, and half a second of a link.

## Rejected by argument

- **Coarse early steps.** In practice an early error dies away as the differences do, so eight bits a difference would do, and halve the bytes. But
  on a graph that funnels its rank down long paths no error dies, and nothing cheap tells afterwards which kind of graph it was.
- **An absolute floor** for personalised lanes, whose tolerance is never below 1e-6 / n. The errors of all slots may meet at one vertex, so the floor would be near 1e-27.
