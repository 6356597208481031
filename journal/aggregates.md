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

## Stops

`stop_where` changed nothing in the search. It runs on the graph without the stops, and the superstep that already found parents also reaches them.

## Results of other snapshots

Each new shard could ask every old shard's holder about its ids, as string keys are named. That is quadratic in the shards, and sends each id to every node.
A hash join among the members of the pass sends each id once and each row twice, so that was built. Filters that read such a result then run where the pass does, and not where the properties are stored.
