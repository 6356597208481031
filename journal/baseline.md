# The baseline

Every later version is measured against commit **`ba8faa5`**, the first in which the whole system ran and
`phantom bench` could time it. Nothing had been profiled yet. Both nights were frozen before it
(`crates/generate` pins their checksums).

Hardware: one virtual machine with 32 AMD EPYC cores and 128 GiB, running nothing else. 8 nodes × 4 threads.
Three runs of each workload, taking turns. The first of each was verified, and all its answers were right.

## The standard night

```sh
phantom generate --model payments --edges 1e8 --pad-bytes 256 --out night
phantom bench --data night
```

| run | load, s | batch, s | jobs an hour | core-s a job | peak RSS, GB | sent by the batch, GB |
|---|---|---|---|---|---|---|
| 1, verified | 7.76 | 48.1 | 12,896 | 6.70 | 13.9 | 49.2 |
| 2 | 4.30 | 37.1 | 17,387 | 5.66 | 13.7 | 49.4 |
| 3 | 3.90 | 33.6 | 19,180 | 5.29 | 13.8 | 49.1 |

The 200 jobs took 56 passes and 2,391 supersteps. During the first run the machine's cores waited for their
host 571 s in all, verification included, against 38 s and 2 s in the others, which is why it is slow.

## Five algorithms on a billion edges

```sh
phantom bench --model rmat --edges 1e9 --pad-bytes 0 --in-cluster --mix five
```

| run | load, s | batch, s | core-s in all | peak RSS, GB | sent by the batch, GB |
|---|---|---|---|---|---|
| 1, verified | 40.1 | 26.3 | 1,495 | 26.3 | 9.5 |
| 2 | 30.4 | 19.6 | 1,230 | 25.1 | 9.4 |
| 3 | 29.4 | 19.3 | 1,203 | 26.7 | 9.4 |

## The wrong guess

We expected a night of about 20 s, bound by the disk: 1.3 GB of padding has to be written twice. The load,
padding and all, takes 4 s. The batch takes nine times that and keeps nearly every core busy.

Memory was not where we looked for it either. The graph with its mirrors is 0.86 GB of the 13.8; the report
puts the jobs' state at about 12. Wide shared passes, not copies, set the night's peak.

[the earlier benchmarks](earlier-benchmarks.md) times the final version against this one.
