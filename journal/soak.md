# A year of nights

**The problem.** Every test and benchmark ran one night. Over many, a node kept an entry in memory for each part of each
result, sent the coordinator the whole list every 20 seconds, and added about 35 files a night. `rm` started a thread for
each result, and each thread went through the whole index.

`benchmarks/soak.py` runs the generated night of 200 jobs on 5e4 edges, on three nodes under `--memory 64MiB`. The graph is
small so that bookkeeping is what is measured. The host was shared and its load changed severalfold during each run, so
wall times can be compared only where an old cluster and a new one take turns, 11 nights each. Each figure is from one run.

| before, at 32c87b2, results kept | night 5 | 30 | 60 | 120 | restarted |
|---|---|---|---|---|---|
| a node's peak, MiB | 28 | **69** | 96 | 185 | 211 |
| its files | 166 | 995 | 2,025 | 4,136 | |

## What changed

- **The index left memory.** Each pack already ended in a table of its blobs. A node now keeps only a summary of each pack,
  and reads tables through a cache of a 128th of `--memory`. Nothing on disk changed. An index in a B-tree on disk would
  take no memory at all, but a full or rotten disk could then stop a node from reading and deleting. It was not built.
- **Lists of shards are run-length coded,** in those summaries and in reports to the coordinator. A pass's outputs have
  consecutive numbers and the same shards, so a pass costs 32 bytes, whatever its jobs and shards.
- **Small packs are merged,** 32 or more at a time, by the code that already rewrote half-dead ones.
- **Deletions are queued,** and one task does together all that are waiting.
- **The scrub counts a small blob as 16 KiB.** By bytes alone it would have opened millions of tiny blobs without a pause.
- **A log file is bounded,** at two of 16 MiB.

The cost: a table that rots while it is out of the cache now loses that node's copy of the pack, which is rebuilt from the
other. Before, the scrub could write it again from memory. Merging also reads results that nobody asked for, which would have
let a passing read error delete a sound file. A pack that has had one is now left on the disk until the next start.

## After, at c9975e9

| results kept | night 5 | 90 | 180 | 270 | 365 | restarted |
|---|---|---|---|---|---|---|
| a node's peak, MiB | 34 | 36 | 41 | 42 | **43** | 26 |
| allocated by it, MiB | 4.2 | 2.7 | 4.6 | 5.5 | 6.1 | 2.3 |
| its files | 177 | 745 | 517 | 1,105 | 1,257 | 1,010 |
| most threads in a process | 41 | 42 | 42 | 42 | 42 | 40 |
| most descriptors in a process | 28 | 28 | 27 | 33 | 34 | 23 |
| the coordinator, MiB | 35 | 95 | 156 | 216 | **280** | 258 |
| the catalogue, MiB | 1 | 18 | 37 | 55 | 75 | 74 |

| `--remove` | night 5 | 90 | 180 | 270 | 365 | restarted |
|---|---|---|---|---|---|---|
| a node's peak, MiB | 33 | 36 | 39 | 39 | **41** | 20 |
| allocated by it, MiB | 1.2 | 2.7 | 2.5 | 4.0 | 2.7 | 0.6 |
| most threads in a process | 41 | 42 | 44 | 44 | 44 | 40 |
| most descriptors in a process | 26 | 26 | 29 | 31 | 35 | 23 |
| the coordinator, MiB | 35 | 39 | 40 | 40 | **40** | 24 |
| the catalogue, MiB | 0.5 | 0.0 | 0.0 | 0.0 | 0.5 | 0.4 |

| the median night, in turns | seconds | nodes' core-seconds | coordinator's |
|---|---|---|---|
| kept: a year old | 0.17 | 0.84 | 0.09 |
| kept: new | 0.16 | 0.76 | 0.08 |
| removed: a year old | 0.22 | 0.89 | 0.15 |
| removed: new | 0.22 | 0.91 | 0.15 |

After each restart, 20 answers of the earliest night that was kept were verified.

## What still grows

- **The coordinator, by 3.5 KiB for each kept job.** It holds the whole catalogue in memory. The `kept_jobs` quota bounds that for
  each user, and `--keep-results` for all. Jobs that name no user count against no quota.
- **A node, by 32 bytes a pass and a summary for each pack.** That follows the disk, and is counted against the budget.
- **A node's peak rose by 8 MiB over the year with results removed,** while what it had allocated stayed at 1 to 4 MiB, and
  descriptors rose by 9. In an earlier run they rose by 4 MiB and by none. The cause was not looked for.

With `--no-sharing`, where each job has a pass of its own, an earlier build ran 60 nights, and a node peaked at 37 MiB.
