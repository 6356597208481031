# A row for each payment

**The problem.** Every result had a row for a vertex, so no model of payments could be fed. In a backtest, the history of a payment's pair and of its two ends raised average precision from 0.64 to 0.78,
and from 0.73 to 0.86. Such a result is as large as the edges, and one merchant may have more rows than a node has memory.

## Finding the frames

| design | outcome |
|---|---|
| Read the [timelines](small-questions.md), which have each vertex's rows in order of time | Not built. They are a cache that a node has only if all its rows fit a quarter of its memory, so a hub would still need another way. They have also forgotten which stored row an entry is, and the two ends' totals could not be brought to one row |
| Send whole rows to the source's node and then to the destination's, adding totals on the way | Not built. It spares the replies, but kept text and every earlier total would travel and be sorted twice |
| **Send only a time and the aggregates' terms, and send the totals back** | Chosen. A row never leaves its holder. A pair's rows are all there already, so `pair` and `reverse` go the same way with no network |

Rows that no frame can reach are not sent. With a `rows_where` on the last day and windows of up to a week, that is three quarters of the time.

## Sliding

A difference of two prefix sums would lose every small term that follows a large one, and gives no `min`. A segment tree costs log n a row. Two stacks add each term at most twice and never subtract, and they work for any
totals that merge, so `rows` has the totals of `aggregate` unchanged: exact sums in 192 bits, compensated floats, and the deviation. `last` is `max` with a time in front. The reference uses a segment tree, so the two share no method.

## Hubs

Two stacks need the whole frame in memory. So a bin that is too large is cut into pages by a sample, and a frame's total is the sum of its parts in each page. Both ends of a frame only move forward, so few pages lie partly in another's frames,
and those are sorted again. The rest add one total each, from a tree over the pages. Pages do not depend on each other, so all threads work on one hub. A row's address breaks ties, so a million rows of one time are cut like any others.

A page is smaller for a small snapshot, because the job's memory is. So the tests on 2,000 rows and the simulation cut their hubs too.

## The result

One blob for each shard would be gigabytes at the real size, and a download holds a blob whole. So a shard has pieces of about 2 MiB. Repair already counted pieces, and the catalogue now records how many each shard has.
A piece holds the users' own ids. Keys would be smaller for string ids, but every reader would then need the ids of all shards.

Pieces wait in a scratch file until the job is committed. A group may be told to store on other nodes at any time, and must then give the same bytes.

## Figures

`python3 -m benchmarks.money windows`, on 1e7 generated payments and four cores of a host that was two to five times oversubscribed. So these are core-seconds of the nodes, and their range over two to six runs.
Phantom reads its stored rows with no cache, and stores the result. DuckDB 2.0.1 reads a table in memory into another, and its answers are equal. It ran in turn with the first version only.

| job | DuckDB | first version, one node | now, one node | now, 16 nodes |
|---|---|---|---|---|
| five aggregates over `pair`, `src_out` and `dst_in` | 19.7 to 20.0 | 8.4 to 10.2 | 7.4 to 7.9 | 9.7 to 10.2 |
| two over `reverse` and `src_in`, for which SQL needs a union | 21.9 to 22.0 | 5.6 to 5.7 | 5.0 to 5.6 | 7.3 to 7.5 |
| the same for the last of 30 days | 5.1 | 1.3 | | |
| the five, with every payment to one account | 664, once | 13.7 to 14.2 | | |
| the same with `--memory 128MiB` | | 14.9 to 15.4, in 99 MiB | 11.0 to 11.3, in 95 MiB | |

**The aims were half of DuckDB's time, and twice one node's on sixteen.** The first is 0.38 and 0.24, and the second 1.3 and 1.4, with a second copy of the result. The five aggregates send 15 bytes a row between the nodes.
Writing them as Parquet takes a client another 2.5 core-seconds. Why DuckDB is so slow at the hub was not looked into.

The one change between the versions is that each fold has a loop of its own, with no choice at each term and no totals to add to at the end. In alternating runs it took 9.1 to 9.9 down to 7.4 to 7.9.

**What stands in the way.** The first version's profile was flat but for the folds, which were a fifth. Copying and the first touch of memory were about as much, since entries and replies take 600 MB if they may. No other step had 4%.
Fewer bytes would need replies that never wait, and so a result that is written in the order of the pages and not of the stored rows.

**A wrong guess: three times a thread's memory for every job.** Only the chunk that is being evaluated has a cell for each aggregate. Counting the waiting ones like it refused 32 sums below `--memory 259MiB`, where they now run in 136.

## Not built

- **Checkpoints.** Entries and replies wait on the disk of one node, and a second copy would double what is sent. So a fault among its nodes begins the job again, and the scheduler neither moves nor suspends it.
- **A chunk in slices.** A thread evaluates 65,536 rows at once, which sets the least memory at about 2 MiB a value. The footprint does not know how long strings are: ids of 400 bytes took 120 MiB where 66 were estimated.
- **Leaving out the rows of accounts that no selected row has.** A `rows_where` on one account still sends the entries of all rows within its times.
- **A hub over several nodes.** Its pages are shared by the threads of one.
