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
