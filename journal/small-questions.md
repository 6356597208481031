# A question costs what it touches

**The problem.** Rows are stored by block, and vertices by position, so nothing could be found without reading all of its kind. At 3e7 rows `edges --at` took 56 times
DuckDB's processor time, two hops in a week 17 times Kuzu's, and one account's rings 3 core-seconds and 1 GiB. All of it grew with the graph.

## Figures

A graph of timed payments with hubs and uneven days, on one node of four threads. Each question has another account and another week, and goes through HTTP with its rows fetched. The host was three to eight times
oversubscribed, so these are core-milliseconds of the node and the coordinator together, as means of 40 questions. They moved by a third from run to run. The first column is from a quieter host, at 32410fc1.

| | before, 3e7 rows | now, 3e6 rows | now, 3e7 rows |
|---|---|---|---|
| `edges --at` | 110 | 1.5 to 3.3 | 2.2 to 3.1 |
| `--ids` | 84 | 1.1 to 1.6 | 1.7 to 3.2 |
| `--top 10` | 96 | 1.8 to 1.9 | 3.5 to 4.7 |
| two hops | 99 | 15 | 15 to 20 |
| two hops in a week, with `paths` | 240 | 19 to 22 | 14 to 24 |
| the same with a new `stop_where` | | 18 | 23 to 24 |
| `temporal_reach`, three hops in a week | 340 | 15 to 26 | 13 to 20 |
| one account's timed `cycles` | 3,100 | 15 to 21 | 17 to 24 |
| its `degree`, or two totals | | 14 to 24 | 13 to 28 |
| the first of these, which builds timelines | | 540 to 770 | 7,200 to 7,500 |

**What is left is the price of a durable job.** In a quiet minute two hops without a filter took 5.2 core-ms, and fetching their rows 4.1, mostly in some 500 switches between threads. That is why igraph, at 0.8, is still far ahead.
Looking up a new `stop_where` at every vertex made plain two hops grow from 23 to 52 core-ms between those sizes. Testing it only where the search goes made that 19 and 19.

Jobs over the whole graph at 3e7 rows, in core-seconds, three runs each beside the earlier build on the same cores:

| | before | now | best peer, on a quieter host |
|---|---|---|---|
| `summary`, 12 groups | 0.47 to 0.67 | 0.17 to 0.21 | 0.026 |
| `summary` by device, 1e6 groups | 1.3 to 1.5 | **1.6 to 1.8** | 0.42 |
| `aggregate`, a day | 0.32 to 0.36 | 0.20 to 0.26 | 0.048 |
| `degree`, a day | 1.0 | 0.8 to 1.1 | 0.20 |
| `aggregate`, all rows | 0.79 to 0.84 | 0.35 to 0.38 | 2.7 |
| weighted `degree` | 2.6 to 3.5 | 1.7 to 2.2 | 12 |

A day's totals stay behind because every vertex has a stored row, and a search of its timeline that misses the cache. The peers list only those that have payments. A summary of many small groups has become slower, since
its heads are one more step and save no message.

The analysts' night of `generate --fraud`, at 2.3e7 rows over 365 days, on four nodes in one group. Both builds ran at once on the same cores, one time.

| | core-seconds | of those the coordinator's | MB sent, with the rows that are fetched to keep | the nodes' peaks together, MiB |
|---|---|---|---|---|
| before | 209 | 29 | 5,079 | 1,641 |
| now | 160 | 5 | 1,759 | 2,146 |

**The aim was 0.4 of both. The bytes are 0.35, and the time is missed at 0.76,** of which the coordinator's share is other work's. The nodes' own time fell only to 0.86, because most of this night's jobs do touch most of the graph:
a search from the flagged accounts reaches 15 to 90% of the vertices. `leiden`, `cycles`, `sssp` and weighted `pagerank` are over half of what is left.

## Finding a vertex

| design | bytes a vertex | |
|---|---|---|
| Keep each shard's keys, and their order | 12, or 48 with UUIDs | The prototype. Every question needs all of that for every shard |
| Store a sorted index | | Not built. It is a change of format, and old snapshots would still need another way |
| A Bloom filter for each shard | 2 | Not built. The shard that has the vertex must still be scanned, and a shard has 2.5e6 vertices at the real size |
| **16 bits of each id's hash, in buckets** | 6.5 | Chosen. A shard that lacks the vertex says so from the index alone, all but once in 8,000 times |

On 300 machines that is 65 MB each, of a cache of 1 GiB. A pass builds it from the layout's keys, so it reads nothing.

## Timelines

A shard's rows are sorted by vertex, side and time, with every edge column.

- **All columns, or those named?** A column added later needs the permutation, which is as large as a column. So all are kept. A snapshot with wide text may therefore get none.
- **Width.** Plain columns take 48 bytes a row with an amount and a time. Whole seconds and cents fit 32 bits as steps from their least, which makes it 24, and a row is still one load.
  Compressed pages would take about 12, but two hops would decode some 90 of them. Not built.
- **Who builds them.** An exchange among a pass's members would decode each chunk once, but `edges` has no pass. So there is one way, by requests to the holders, which send only the wanted spans.
- **Memory.** They are in the cache's spare tier, which may now be a quarter of the node's memory and not 8 GiB at most. A build runs as a client's request does, so it is the first work to be stopped at the limit.
  A shard is not tried again for twenty times as long as its build took, so a node that keeps losing them spends 5% on it at most.

`edges` answers from timelines only what fits one page. Pages must come in one order from any holder, with or without timelines, and a timeline has forgotten the stored order.
An answer of one page is sorted, so it does not show where it was read.

## Jobs

| design | |
|---|---|
| A second, sparse version of each algorithm | Not built. `cycles` alone has six files, and each answer would have two implementations |
| Test the filter in the kernels, at each edge that they read | Not built. The state of a pass and its sweeps still go by the number of vertices, and `cycles` lists every row first |
| **Search first, then run the same program on what was found** | Chosen. An algorithm says in three lines how far it gets, and the search may read too much without harm |

The same search gives a job with a narrow `where` just the rows among its vertices. That took the night's `scc` from 6.4 core-seconds to 1.5, and its `triangles` from 12.1 to 1.9.

**A wrong guess: 250 ns for each row of a neighbourhood.** It is 600 to 800, over the search, two exchanges, the sorts and the layout. With a limit of an eighth of the edges, the night's 20 searches in time order,
which reach much of the graph, took 21.5 core-seconds against 25.1 on the whole graph. The limit is now a 24th, and a quarter of that for a search with no `max_depth`.
The prototype's 24-fold gain for those jobs came from one thread with fixed expressions, no parents and no output.

**What must not depend on the way taken.** An overflow in any row fails a job, so a filter that can overflow is tested on every row as before. A window over integers is refused if all of them spell dates,
so a neighbourhood in which all do is given up. Another crate's algorithm may read the degrees in the snapshot, so it runs on a neighbourhood only if it asks to.

**No checkpoint.** Whether a pass finds its neighbourhood depends on each node's cache, so the next attempt might not have the same numbering. What is lost is bounded by the limit above.

## Totals

From timelines a vertex's totals are made in one go where it lives, and only the far ends' records travel. The first version was slower than the sweep that it replaced: the night's ten
weighted degrees took 17 core-seconds against 12, because one loop tested the filter, found the far end's record and looked at its `where`, each waiting for the last. Separate loops, a hash table in place of
a sort for distinct neighbours, and no test at all for a filter that is only a range of time took a third off.

So no scan is shared between aggregates. With timelines there is no decoding left to share, and each job reads only its own window.

A `summary` spent its time in places that no design had thought of. Hashing the groups and merging messages early gained nothing by themselves: 0.58 core-seconds at best, against 0.41.
Half of the time went on turning each vertex back into its shard and index, which takes two divisions, four times over. It now works on a shard at a time by index, and only one vertex of a group in each shard sends anything.

## The bytes of whole-graph jobs

Most of the night's bytes were values for cut edges, eight each, even where no row passed.

| ten jobs, MB | before | zeros left out | and copies of the peers' rows |
|---|---|---|---|
| `leiden`, large amounts | 778 | 301 | |
| `cycles`, large amounts | 702 | 217 | |
| `sssp`, 60% of the days | 641 | | 97 |
| weighted `pagerank`, the same | 712 | | 296 |

A copy costs about two jobs' values, so a node fetches it once it has been sent that much. It then tests the cut rows a second time, which costs about what sending them did on one host.

## Not built

- **Weighted PageRanks with different windows in one pass.** A weight for each lane would stream as many bytes a step as the separate passes do, and eight lanes' weights would push the timelines out of memory (counted, not measured).
  The prototype's gain needs an entry for each row with a mask of lanes, which the walk's lists do not have. Steps are a quarter of such a job, and its weights a third.
- **A derived layout from the kept rows alone,** where the filter is narrow and the `where` is not. It still decodes every block, which is a third of the night's `betweenness`.
- **Timed `cycles` from every vertex** still sorts its own timelines, which is a quarter of its time.
- **`cc` and `pagerank` in a day** still make and read a mask for every edge, and take 4.5 and 1.8 times SciPy's time on just that day's edges. A neighbourhood of a day's rows would cost as much.
- **A hub's rows** still come as pages of JSON, each of which counts them all again.
