# Arithmetic, aggregates, and results of other snapshots

Tried as a fraud analyst would, Phantom's own features gave an average precision of 0.67, and neighbours' means from pandas raised it to 0.75.
No job could compute with a column, read a neighbour's, rank groups, or compare two nights.

## A float of 32 bits

`risk >= 0.7` left out the rows whose 32-bit value prints as 0.7. Two mends were weighed.

- **Read each such float as the double of its shortest spelling.** It needs no change to a schema. But sums then differ from DuckDB's by 1e-8,
  which is outside the 1e-9 that aggregates promise, and exported values change. Not built.
- **Mark the field, and round what it meets.** Chosen. Its cost is that an earlier snapshot has no mark, and must be loaded again.

## Arithmetic

With doubles alone, `n * 0.1 = 0.3` is false for 3, and DuckDB says true. So there are four types, as there. A computed operand becomes one more column
for the comparison that holds it, and so all that comparisons already did for lists, dates and decimals applies to it unchanged.

"An overflow fails only in a row that is needed" could have meant evaluating from left to right with a mask. Then `a AND b` and `b AND a` differ. Instead an
overflowed comparison has the bounds false and true, which AND, OR and NOT carry along, and a row is in doubt only if the bounds still differ at the top. The second
bound exists only once something has overflowed, so other filters cost what they did. Rows in doubt travel with the verdicts, since only the job knows if it needs them.

## Where an edge is evaluated

| design | why not |
|---|---|
| A mailbox for each value | It cannot evaluate `other.x - self.x`, since messages merge before the receiver sees them |
| Unmerged messages into a table | A hub holds all its neighbours' values, and a merging mirror's edges each cross the network |
| **On the node that lists the edge** | Chosen. A record goes to each mirror once, and a vertex's own mirror sends back one total. An edge's own columns would never travel |

The expression is cut into the largest parts that read one end, so `other.country = 'GB'` travels as a boolean. Text that meets text across an edge travels as itself up to 7 bytes, and else as a 63-bit hash.
Among 6e10 edges, the chance of one false equality is 7e-9.

`summary` finds each group's smallest id once, by a shuffle of one offer for each shard and key. After that it is the engine's `send_to` and `read`.
Its keys have 128 bits, because 64 would collide among 3e9 groups. Sums carry their rounding error: 1e7 additions of 0.1 are otherwise off by 1.6e-10, and the error grows with the group.

## Edge columns

A layout knows nothing of rows, and they are stored by block, with one of its two shards. Putting them beside the layout's lists is the design for algorithms that
iterate, and is not built. An aggregate reads each row once, so it folds them where they are stored instead: the holder asks for a record of each distinct far end
of a block, and sends each of those its totals. No edge value travels. The price is that a vertex's record travels once for each block that it is in, and not once
for each node, so a snapshot without edge columns still goes by the layout. It all happens while the pass reads its inputs, so there is no checkpoint in the middle.

## Against DuckDB

The payments graph of 1e7 rows and 500,000 vertices, on one node with four threads, and DuckDB with four threads on the same cores. Its tables were
already in memory and its result stayed there. Phantom's time is that of `submit --wait`, with the result stored. They ran alternately three times, on a host
that was three to four times oversubscribed, so gaps under 1.5 times are ties. Each cell is the best and the worst run, in seconds.

| | Phantom | DuckDB |
|---|---|---|
| `avg(other.risk)` | 0.14, 0.17 | 0.87, 1.40 |
| four functions of one expression | 0.18, 0.23 | 0.76, 1.07 |
| four expressions | 0.34, 0.55 | 0.83, 1.04 |
| `avg(abs(other.risk - self.risk))` | 0.26, 0.31 | 1.05, 1.43 |
| `sum(other.country = self.country)`, before short text went unhashed | 0.39, 0.49 | 1.11, 1.37 |
| `sum(amount)` | 0.76, 0.79 | 0.50, 1.16 |
| `sum(amount * other.risk)` in a window of half the rows | 1.06, 1.38 | 0.55, 0.94 |
| `degree` with a weight | 2.36, 2.69 | 1.55, 1.90 |
| `summary` by country | 0.17, 0.20 | 0.04, 0.05 |

The aim of twice DuckDB's speed is met through the layout, and missed over stored rows and by `summary`. Over rows the profile is flat, at about 70 ns a row:
decoding blocks and chunks anew for each expression, and totals of 48 bytes for each far end even when that is on the same node. `degree` makes four such sweeps
where one would do. In `summary` the largest cost is faulting in the lists and fields of totals, which are as long for ten groups as for a million.
Leaving short text unhashed, and sorting by the key alone, together took it from 0.26 to 0.17.

## Stops

`stop_where` changed nothing in the search. It runs on the graph without the stops, and the superstep that already found parents also reaches them.

## Results of other snapshots

Each new shard could ask every old shard's holder about its ids, as string keys are named. That is quadratic in the shards, and sends each id to every node.
A hash join among the members of the pass sends each id once and each row twice, so that was built. Filters that read such a result then run where the pass does, and not where the properties are stored.

## On a quiet host, at 1e8 rows

`python -m benchmarks.money jobs` on 32 cores, in seconds, with the columns in the cache. DuckDB agreed with every answer. The build is 95934bc0, which is
not in 0.2. For these jobs it differs only in how columns are compared.

| | one node | DuckDB | 8 × 4 | one node, at 1e6 rows | DuckDB |
|---|---|---|---|---|---|
| `sum(amount)` | 0.33, 0.33 | 0.49 to 0.53 | 0.31, 0.29 | 0.029, 0.034 | 0.020 to 0.029 |
| `sum(amount * other.risk)` in a window | 0.37, 0.38 | 0.56 to 0.61 | 0.38, 0.39 | 0.030, 0.028 | 0.020 to 0.031 |
| three values of the rows that come in | 0.74, 0.73 | 0.92 to 0.96 | 0.69, 0.68 | 0.046, 0.042 | 0.029 to 0.038 |
| `degree` with a weight | 0.96, 1.10 | 3.6 to 3.8 | 0.87, 0.87 | 0.058, 0.045 | 0.080 to 0.097 |

With no cache, one node took 0.60, 0.79, 1.18 and 1.40. So over rows `aggregate` is 1.3 to 1.6 times as fast as DuckDB, and misses the aim of 2.

## A summary by hashing, which is not in 0.2

At 1.5e6 vertices in 495,000 groups, `summary` took 1.13 core-seconds and DuckDB 0.24. Its sorts were a quarter of the profile, and faulting in and freeing
its lists and fields a fifth. The other design deals a node's vertices to 256 lists by a hash of their keys, and merges each list in a table that fits one core's
cache. It has no leaders and no fields of totals, and a group travels once for each node.

| core-seconds, on a busy host | by device | by country |
|---|---|---|
| leaders, as in 0.2 | 1.11 to 1.15 | 0.53 to 0.56 |
| lists (ef5e4edd) | 0.34 to 0.44 | 0.20 to 0.25 |
| members loaded ahead, and totals shown in order of index (5a6f2a1a) | 0.26 to 0.31 | 0.16 to 0.18 |

It was a wrong guess that a tight loop would overlap the loads of keys by itself. They took 50 ns a vertex until they were prefetched.

On the quiet host, at 5e6 vertices and three times in turn, 2c3c7b0a took 0.51 to 0.69 s, 95934bc0 0.15 to 0.17, and DuckDB 0.07 to 0.12. **Both miss the aim,**
which is 0.04 s. There a job on 50,000 vertices already takes 0.03 s from submission to commit. The change is tested, but was finished too late for the release.
