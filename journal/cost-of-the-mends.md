# What the mends cost a night

Each [bug's record](README.md#bugs) says what its fix costs in availability or formats. This is what they cost together in time, on a night without faults.

The commits ran in turn on an idle machine of 32 cores, three times each after one warm-up:

```sh
phantom bench --edges 5e7 --nodes 4 --threads 8 --json --no-verify --model payments    # and --model rough
```

Each cell is a median and a range. Memory is the sum of all processes' peaks, and includes the load.

| graph | | `9fc7536` | `8916969` |
|---|---|---|---|
| payments | load, s | 2.34 (2.33 to 2.61) | 2.39 (2.38 to 2.42) |
| | night, s | 4.07 (3.96 to 4.39) | 4.16 (4.02 to 4.21) |
| | memory, MiB | 1,581 (1,535 to 1,596) | 1,558 (1,528 to 1,565) |
| rough | load, s | 2.46 (2.45 to 2.51) | 2.50 (2.47 to 2.58) |
| | night, s | 6.62 (6.47 to 6.64) | 6.85 (6.70 to 6.93) |
| | memory, MiB | 1,744 (1,730 to 1,757) | 1,762 (1,759 to 1,788) |
| both | core-seconds | 351 (349 to 360) | 357 (353 to 357) |

So the rough night is about 3% slower, as it was at `c63bd89`, and takes 1% more memory. The rest cannot be told from noise. The timed runs were not verified.
Recovery, downloads, exports, etcd and larger graphs were not timed. [Nights in scarce memory](bugs/long-turns-cut-short.md) have figures of their own.
