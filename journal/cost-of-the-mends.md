# What the mends cost a night

Each [bug's record](README.md#bugs) says what its fix costs in availability or formats. This is what they cost together in time, on a night without faults.

The commits ran in turn on an idle machine of 32 cores, three times each after one warm-up:

```sh
phantom bench --edges 5e7 --nodes 4 --threads 8 --json --no-verify --model payments    # and --model rough
```

Each cell is a median and a range. Memory is the sum of all processes' peaks, and includes the load.

| graph | | `9fc7536` | `87f49ce` |
|---|---|---|---|
| payments | load, s | 2.28 (2.27 to 2.31) | 2.35 (2.26 to 2.41) |
| | night, s | 3.97 (3.97 to 4.08) | 3.98 (3.94 to 4.08) |
| | memory, MiB | 1,538 (1,538 to 1,547) | 1,549 (1,525 to 1,562) |
| rough | load, s | 2.43 (2.39 to 2.43) | 2.47 (2.42 to 2.51) |
| | night, s | 6.47 (6.44 to 6.69) | 6.40 (6.29 to 6.65) |
| | memory, MiB | 1,754 (1,732 to 1,767) | 1,751 (1,750 to 1,774) |
| both | core-seconds | 345 (345 to 347) | 349 (347 to 351) |

So the mends take about 1% more processor time, and the rest cannot be told from noise. Two earlier comparisons, at `c63bd89` and `8916969`, found the rough night 3% slower. The timed runs were not verified.
Recovery, downloads, exports, etcd and larger graphs were not timed. [Nights in scarce memory](bugs/long-turns-cut-short.md) have figures of their own.

The comparison was repeated after the later mends, which send blobs in slices and keep receipts of commands:

| graph | | `9fc7536` | `007a536` |
|---|---|---|---|
| payments | load, s | 2.36 (2.27 to 2.47) | 2.36 (2.34 to 2.39) |
| | night, s | 4.02 (3.97 to 4.03) | 4.05 (4.03 to 4.14) |
| | memory, MiB | 1,530 (1,522 to 1,563) | 1,588 (1,559 to 1,608) |
| rough | load, s | 2.48 (2.34 to 2.50) | 2.45 (2.40 to 2.51) |
| | night, s | 6.68 (6.53 to 6.84) | 6.71 (6.52 to 6.98) |
| | memory, MiB | 1,737 (1,734 to 1,765) | 1,770 (1,741 to 1,770) |
| both | core-seconds | 354 (340 to 354) | 357 (353 to 357) |

That is about 1% more processor time again, and perhaps 2 to 4% more memory, though the ranges overlap.

And once more after the last mends:

| graph | | `9fc7536` | `ee368ef` |
|---|---|---|---|
| payments | load, s | 2.41 (2.32 to 2.60) | 2.41 (2.32 to 2.51) |
| | night, s | 3.99 (3.98 to 4.37) | 4.14 (3.99 to 4.22) |
| | memory, MiB | 1,553 (1,535 to 1,564) | 1,537 (1,514 to 1,560) |
| rough | load, s | 2.52 (2.44 to 2.64) | 2.50 (2.44 to 2.51) |
| | night, s | 6.95 (6.64 to 7.16) | 6.95 (6.94 to 6.98) |
| | memory, MiB | 1,733 (1,713 to 1,734) | 1,741 (1,701 to 1,743) |
| both | core-seconds | 355 (347 to 365) | 355 (350 to 358) |

None of that can be told from noise. The new checks on text input and on filters were not timed.
