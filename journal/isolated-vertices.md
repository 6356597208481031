# Dropping the vertices that have no passing row

**The problem.** An `edge_where` on time leaves every account in the graph, so a backtest counts accounts that did not exist yet. `"isolated": "drop"` must work for every
algorithm, cost nothing when it is not used, and leave a question about a few sources as cheap as it was.

| design | |
|---|---|
| A superstep at the start of each program | Not built. Sources are checked, and families of jobs formed, before a program runs, and some have no values for the edges |
| `count(*)` at each vertex, as `aggregate` does it | Not built. It is a sweep for each job of a pass, reads all of a hub's rows, and tests `where` at every vertex |
| **Find them before the pass, and take them out of the job's selection** | Chosen. No algorithm knows of it |

Dropping such a vertex removes no passing row, so once is enough. It is done in one of two ways, which drop the same vertices:

- A search, or totals with sources, has rows only for its sources and what they lead to. So only the sources are looked up, in the timelines. Each round tests eight times as many rows as the last at those still in doubt.
- Any other job walks the blocks with a bit for each edge. With a `where`, each node tells the far ends of the edges whose near ends pass.

Nothing of it is in a checkpoint, since every attempt finds the same. A row whose time is NULL passes although it is on no path, so the job's own values cannot serve, and presence is read apart.
That is one more test of the filter on each row. It was not timed.

A row that overflows in the other direction fails an `aggregate` with sources only if it drops, since it then needs that row.
