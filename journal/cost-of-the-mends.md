# What the mends cost a night

Each [bug's record](README.md#bugs) says what its fix costs in availability or formats. This is what they cost together in time, on a night without faults.

The commits ran in turn on an idle machine of 32 cores, three times each after one warm-up:

```sh
phantom bench --edges 5e7 --nodes 4 --threads 8 --json --no-verify --model payments    # and --model rough
```

Each cell is a median and a range. Memory is the sum of all processes' peaks, and it and the core-seconds include the load.

| graph | | `9fc7536` | `c63bd89` |
|---|---|---|---|
| payments | load, s | 2.35 (2.30 to 2.38) | 2.34 (2.34 to 2.48) |
| | night, s | 4.00 (4.00 to 4.23) | 4.03 (3.97 to 4.15) |
| | memory, MiB | 1,522 (1,497 to 1,530) | 1,545 (1,536 to 1,545) |
| | core-seconds | 135 (135 to 141) | 136 (133 to 138) |
| rough | load, s | 2.46 (2.45 to 2.47) | 2.45 (2.44 to 2.55) |
| | night, s | 6.55 (6.51 to 6.74) | 6.75 (6.66 to 6.75) |
| | memory, MiB | 1,763 (1,727 to 1,768) | 1,751 (1,738 to 1,780) |
| | core-seconds | 174 (173 to 177) | 178 (176 to 179) |

So they cost at most about 3% here, which three runs cannot tell from noise. The timed runs were not verified. In its warm-up `c63bd89`
had all 200 answers of each night right. Recovery, tight memory, downloads, exports, etcd and larger graphs were not timed.
