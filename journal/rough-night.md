# A rough graph, and random nights that look for cliffs

## The problem

On payments graphs from another generator, a batch took several times as long at `37d3a4b` as at release 0.1, and none of our
benchmarks showed it. [Our nights](night.md) choose sources that have an edge inside their job's subgraph, so that no search is
free. On our graphs, every such source reaches the giant component in a few hops. So all the lanes of a pass are dense in the same
supersteps and end together, which is the one case that was ever timed.

## `--model rough`

The graph is the payments model with a fringe: dead ends, chains of up to 96 accounts, and islands of up to 1,024. Eight payment
processors are hubs for the whole graph. `crates/io/src/generate/rough.rs` has the shares. As before, each row is a function of its
number, and the shapes are guesses that were not fitted to real data.

| `phantom generate --model rough --edges 1e8` | |
|---|---|
| vertices | 6,250,000 |
| distinct edges, without self-loops | 95,163,215 |
| payments received, by the 5.7 million accounts that have any | median 5, most 856,073 |
| payments sent, by the 5.6 million that have any | median 12, most 288,546 |
| jobs | 86 searches, 40 PageRanks, 28 components, 26 cores and 20 betweenness jobs, which have 211 sources in all |
| jobs without a filter, and jobs whose filter removes the merchants | 39 and 47 |

- **The accounts of a chain or an island share their properties,** but for one in 50. With independent properties, a filter that keeps
  half of the vertices would cut chains into pieces of two, and only the unfiltered jobs would be deep.
- **Sources are drawn from the fringe more often than its edges would have it,** as an analyst's suspects are. There a source
  may have no edge to follow, which the other nights rule out.
- **Chains are of a length that laundering might have.** `--model chains` is there for searches of many hundreds of hops.

Before writing it, we decided that it would be rough enough when `37d3a4b` took twice as long over its batch as release 0.1. The
first draft did, so no other was tried, and `the_graphs_and_nights_are_frozen` pinned it before any kernel was changed.

| 1 node × 32 threads, 1e8 edges, `submit --wait` | batch, s | core-s | supersteps | passes |
|---|---|---|---|---|
| release 0.1 (`32c87b2`) | 29.6 | 294 | 6,813 | 24 |
| `37d3a4b`, at `--groups 1` | 143.5 | 719 | 13,203 | 23 |

Each is one unverified run on a machine that was busy with other work. It was busier when release 0.1 began: the load average was 37
against 13.

## Random nights

One frozen night can be tuned to as well. `benchmarks/cliffs.py` draws a graph from nine shapes and their mixtures, a batch of 1 to 200
jobs and a cluster, all from a seed. It needs no model of what a night should cost, because an older binary and `--no-sharing` each
show a time that can be had.

- A night grows until it takes a second. The command that repeats it names its size, because a quicker machine would grow it further.
- Every run has a fresh cluster, so that no side finds its memory already mapped, or a result already computed.
- Among many nights, some are slow by chance. An outlier is judged by three more runs alone, and not by the run that picked it out.

## What the random nights found in the new engine

*[A later hunt](cliffs.md) made the benchmark cheaper, and mended seed 5400.*

At `6b2dfaa`, 32 nights ran on a quiet machine. Four failed through a fault of the benchmark. **Two of the other 28 were cliffs, and
neither is mended,** so the aim that no night takes over 1.15 times the quickest side's time is missed.

| seed | night | nodes × threads | against release 0.1 |
|---|---|---|---|
| 5400 | `small_world` of size 1.5e7, 200 searches | 8 × 1 | **1.80×:** 1.23 s against 0.69 s |
| 5305 | `power_law+layers` of size 5e5, 100 betweenness jobs | 8 × 1 | **1.35×:** 2.33 s against 1.72 s |
| 5507 | `stars+uniform` of size 9.1e6, 30 mixed jobs | 1 × 8 | 1.13× |
| 5204, 5304, 5502 | graphs with `stars`; the last has 10 PageRanks | | about 1.03×, and not looked into |

### The four failures

Seeds 5000, 5100, 5308 and 5406 named sources that their jobs' filters drop. Phantom was right to refuse them, and DuckDB agreed with it on
a road graph's night that had the same fault. `deal.py` had DuckDB work out a filter as a column, and took its rows to be in the
vertices' order. For a long `IN` list they are not: 1.5 million rows of the road graph came back in another place. It now matches them by id.

At size 4e6 with 200 jobs, seeds 5308 and 5406 drew 175 and 16 such sources before, and none of the four seeds draws any now. A folder that
`deal.py` wrote earlier should be dealt again.

### The causes of the slow nights

These figures are from `8532a51` and just after, on a host whose load average was over 200 for most runs. Its wall times meant nothing, so they
are core-seconds and shares of `perf`'s samples. What they say of waiting is inferred from the timeline.

**Many short searches on many small nodes (5400)** have two causes.

- They take 1.3 to 1.5 times the core-seconds of release 0.1. Each search runs ahead on each node until a level is heavy. That saves no
  barrier when the frontier grows steeply, and it sorts offers where a level would send bits.
- The three full passes run one after another, where release 0.1 overlaps them. On one host a batch keeps to
  [the memory of about one wide pass](dealing.md). A search reserves 16 bits for each distance, though these need about four, so a
  second pass does not fit. Nothing then fills the waits at barriers, and a node of one thread cannot even out its neighbours' loads.

**Betweenness where most edges lie on a shortest path (5305 and 5507).** [The kernel](../crates/engine/src/paths/mod.rs) first finds those
edges and then adds along them, which pays when they are few. In `layers` every edge is one, and in a shallow `uniform` graph we suppose that
most are in one of 16 lanes. Release 0.1 sums whole rows in one reading.

- Seed 5305 took 13 to 16 core-seconds against 8 to 11. No function has over 6% of the samples: the cost is spread over finding edges, merging
  them into slots, and allocation. The starved host also had its passes taken back and divided, to 10 to 14 in all.
- The betweenness jobs of seed 5507 took 2.5 to 2.9 core-seconds against about 2.0, with 31% in `add_terms`. Their pass ends the night. The
  whole night takes no more core-seconds than in release 0.1.

The remedy would be a dense step that sums whole rows, for levels in which most entries match. It has not been built, and [seed 5305 was mended without it](gathering-paths.md).

### What was tried

None of these was kept, or committed. The figures for seed 5400 are medians of three runs.

| change | result | why it was not kept |
|---|---|---|
| Stop running ahead when the *next* level is expected to be heavy, from the growth of the last, up to 16 times | 5400: 6.2 → 5.3 core-s (release 0.1: 4.2), and 37 → 39 supersteps | It does not remove the cliff, and its extra supersteps were not weighed on the standard nights or on real machines. It is the first thing to try again. |
| Call a level heavy at an eighth of the weight | 5400: 6.6 → 5.7 core-s | The same gain, but it would send more of a deep search's levels through a barrier. |
| Let a batch's passes take 128 MiB a node, in place of 32, however small the graph | 5400: 0.35 → 0.53 GiB (release 0.1: 0.45); cnr-2000 on 4 × 2: 0.26 → 0.34 GiB | The memory is certain, and the gain could not be timed. The cliff would come back on a graph three times as large. |
| Sum a hub's row before taking its stripe's lock | 5507: no gain, and `add_terms` fell only from 31% to 29% | The guess that threads queue for the hubs' stripe was wrong: these hubs mostly send. |

### A search that reaches almost nothing

Of 72 nights on real machines, at 0e244e4, the worst was seed 9181: one betweenness job of ten sources on chains of 2e7 edges, which took
1.03 s against 0.26. Its filter leaves the sources almost nothing to reach, and it ends in five supersteps. A profile puts 97% of its processor time in the kernel's clearing of fresh
pages, because a pass makes all its rows of numbers resident before its first level. The nodes peaked at 3.3 GiB. It has since been
[mended](room-for-paths.md#a-search-that-reaches-little).
