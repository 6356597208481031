# Parents for `sssp`, and advice in place of five features

## The problem

A trial of Phantom on fraud data listed things that an analyst reached for and did not find. One was a dead end: `result --path-to` on a job of `sssp` said to run it with `"paths": true`, which `sssp` refused.

## Parents of shortest paths

| design | |
|---|---|
| Send the sender's key with every distance | Not built. It doubles each message of the search, and a vertex keeps whichever equal offer came first, so the answer would depend on the layout |
| One more superstep, in which each vertex takes its smallest neighbour whose distance and weight add up to its own | Not built. Two vertices that pay each other nothing become each other's parents |
| **A breadth-first search along the edges that add up** | Chosen. Of the lightest paths it gives one with the fewest edges, and among those the smallest parent. It reads the edges once more, in as many supersteps as the longest path has edges |

Distances are compared exactly. That is sound because adding a float never turns a smaller distance into a greater sum, so every order of relaxing ends at the same bits. Two paths that tie only on paper, such as 0.1 + 0.2 and 0.3, do not tie.

A job without `paths` sends what it did.

## What got a message instead

| asked for | why not | the message says |
|---|---|---|
| `window` for `temporal_reach` | The earliest arrival is then no longer the best one, so a vertex would keep a list of starts and arrivals, as `cycles` does at 32 bytes a row or more | bound the times with `edge_where`, which is the same for money that left at a known time |
| `paths` with `ties`, or parents within `max_depth` | A vertex would need one parent for each depth, and a result has one row for it | leave one out, or use a finer time |
| a `target` for a search | It would save only the levels beyond the target. `--path-to` gives the answer | use `paths` and `--path-to` |
| weights for PageRank's sources | Sources are a bit for each lane. Weights would be a float for each vertex and lane | run a job for each group of sources |
| a commit to Delta or Iceberg | Phantom would have to write both logs, with their conflicts and catalogues. Each table's own writer appends Parquet in one call | write beside the table, and append with its writer |
