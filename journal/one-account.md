# One account: its rows, its ring and its page

**The problem.** An investigator could not start from an account. Its scores took a command for each job, a hub's payments came only all at once, and 12 to 40% of the members of
`cycles` could not be shown their ring, for which the browser searched. This builds on [the index of ids and the timelines](small-questions.md).

## Figures

`python3 -m benchmarks.money account --rows 3e7`, on one node of four threads and a host that was two to three times oversubscribed. Each is the mean of 60 questions in one run, in core-milliseconds.
The questions have other accounts or filters each time, but for `--top`.

| | the cluster, through HTTP | the same, the first 60 | the command, besides | Python, besides |
|---|---|---|---|---|
| `vertex` | 1.8 | 4.3 | 10 | 19 |
| `vertex --batch`, 200 results | 5.6 | 17 | 10 | 19 |
| `edges --latest 20` | 1.3 | 1.2 | 9 | 17 |
| the same at a hub of 84,000 rows | 1.6 | 1.5 | 10 | 17 |
| `result --top 20 --by` | 1.8 | 3.9 | 9 | 25 |
| `result --path-to` a member | 22 | 22 | 12 | 26 |

Timelines had been built before these, in 5.8 s. **What stands in the way is starting a process,** at about 9 ms. Python starts two, since it first makes sure that the name still means its snapshot.

At a hub that has received 1e7 of 1.2e7 rows, with string ids, on two nodes. These are means of two to five questions. DuckDB takes 110 for the first line, from a table in memory.

| core-ms for its 20 latest rows | with timelines | where they do not fit |
|---|---|---|
| by the timelines' own time | 2.5 | 1,400 |
| of the 1% that pass a filter | 2.2 | 3,900 |
| by another column | 53 | 1,400 |
| under a filter that none passes | 58 | 4,000 |
| from one payer, by `src = …` | **2,200** | 7,800 |

The last column is from before a scan tested its cutoff once for each edge, and ahead of the filter. After that a debug build took 1,400 and 2,100 for its first two lines. No release build was timed again.

## The latest rows

| design, without timelines | |
|---|---|
| Each vertex's holder sends its K rows, and one node merges them | Not built. Large answers need pages in one order, and a row that two vertices pick must be recognised |
| **A first scan finds each vertex's cutoff, which then is one more filter** | Chosen. A row's place in its block breaks ties, and both shards agree on that. Counting, pages and "a row comes once" are the old code's. It costs a third scan |

Timelines have forgotten those places. There, equal rows stand for each other: if one end has picked two and the other three, the answer has three.
Holders have no ids, so under a filter on `src` or `dst` they send 8 times K rows, then 64 times, until enough pass or a page is full. Turning `src = x` into an address would mend the last line above, and was not built.

## A row in each result

Decoded, a result takes 8 bytes a value, so a night's at this size would be about 2 GB, and would push the index of ids out of the cache (counted, not measured). So a part is kept as it is stored, and its decoder takes a range of rows
and steps over the other frames. That is still linear in the shard, at one step for 128 values, and at one for each in a column of ids that mostly differ. A table of offsets would end that, and is a change of format.

The leader first asks where the vertex is, and then looks up the holders of that one shard. Routes to all shards of all results would have been 200 times 2,400 lookups under its lock at the real size.

## `origin`

Core-seconds for `members` at 4e6 rows and 200,000 vertices, one run each:

| | before | with `origin` |
|---|---|---|
| up to 5 within a day | 15.6 | 16.8 |
| up to 4 in time order, of amounts from 50 | 34 | 37 |
| up to 4 from the flagged accounts, with no time | 1.5 | 1.1 |
| up to 3 or 4 from every vertex, with no time | 2.3, 3.6 | **16, 39** |

**In time order,** a retraced path carries its source's key. Keeping each source's paths apart would send a hub's rows once for every source. Instead a path gives way to one that is as good in both times and in its key, which leaves
a few for each row. A wrong guess was that those few cost no memory worth counting: with four hubs the job took 299 MB of the 295 that it had been promised. A batch of one pivot, which cannot be made smaller, now sends them in eight turns, and takes 210.
If ids rise with time, nothing gives way, and the job may still outgrow its promise. The timed lines above are from before the turns.

**From every vertex without a time,** `members` used to be free, since no vertex lies on a cycle that is shorter than its own. An origin is a minimum, and does not fit the one bit that makes landmarks quick.

| design | |
|---|---|
| The timed method with all times equal | Not run again. It took [26 times as long](cycles-from-every-vertex.md) for the lengths alone |
| Keys along the landmarks' shortest paths | Not built. Between two hubs it sends each landmark's key along all of the second's edges, as the timed method does |
| Skip a source once it has been given a smaller origin | Not built, since it is wrong: that source may still be the smallest on another vertex's cycle |
| Lengths as before, then 128 sources at a time, each only as far as its own length | Built first, as it is the code for listed sources, and the table above has its times. It grows with the square of any graph |
| **The same only for vertices near hubs. Each other finds its own origin in its balls** | Chosen |

Debug builds on one node, one run each, as core-seconds and supersteps. The same job's time moved from 26 to 46 with the host's load, so only neighbouring figures compare.

| up to 4 from every vertex | lengths alone | 128 at a time | balls of up to one message for 1,000 edges | for 8,000 edges, as chosen |
|---|---|---|---|---|
| 500,000 vertices with no hub | 1.9; 14 | 12.9; 30,874 | | 4.1; 66 |
| payments, 1e6 rows | 0.6; 359 | 3.3; 4,065 | 3.9; 3,240 | |
| payments, 4e6 rows | 4.8; 501 | 26; 15,333 | 42; 5,997 | |
| the same, later | | 46; 15,333 | | 41; 13,210 |

**So it is linear without hubs, and no better on payments,** where four times the rows still take eight to ten times as long. Most accounts there are within two hops of a hub, or share a cycle with one that is.
The larger balls halved the supersteps, and seemed to cost more than they saved, as many of their sources had to search again for a crowded neighbour. [A method that grows as the lengths do](origins-by-length.md) came later.

**A member's ring** is one more small job, from the origin and `via` the member. The member is given as a second source, because a condition on vertices would have been tested on the whole graph, and the job would have lost its neighbourhood.

## The page

Totals over all of a hub's rows would need a job, a turn in the queue and a scan of the hub. The page instead asks for the latest 200 rows in each direction, and says so. With one list for both, a shop's receipts would hide what it pays out,
which is why `--direction` exists. The picture has one account in its middle and the way there above it. A picture that grows with each hop would not fit a phone.

Whether a column holds ids goes by where it comes from and not by its name: a property called `origin` is no link.

## Under faults

Five clients asked these questions of four nodes with string ids while nights ran, through 16 kills and four-second freezes of nodes and of the coordinator. All 1,503 answers were right, none failed, and the longest took 5.2 s.
