# Totals that no order changes

A threshold on a sum of CSV amounts [missed 9% of the accounts](bugs/totals-depend-on-order.md), and other ones on each run. Two things were needed: amounts that are not floats, and sums of floats that repeat.

## Which text is a decimal

A decimal is stored as floats and digits, whatever its scale. But it is added in units of one scale, which all nodes must know before any reads a row.

| scale | outcome |
|---|---|
| 18, as for decimals of unknown precision | Not built. `sum(a) * sum(b)` would have 36 places, and overflow at 100 |
| Found by the readers, and fixed at the commit | Not built. Jobs are admitted and begun before that, and `--like` and resumed loads do not read every row |
| Plan again when a value does not fit | Not built. A new leader must find the same plan from the files alone |
| The most that the survey saw, at least 6 if it did not see all, and a later value with more fails the load | Built. It refused files that had loaded, even for a column that was not kept |
| **The most that the survey saw, or 9 if it did not see all** | Chosen. A later value with more is kept whole, and fails only the jobs that add it |

Not every number with a point should be a decimal. R and Excel print floats with 15 digits, so `sum(x * x)` would have over 30 places, and Python's 17 digits would each keep a string.
So a column with over 9 places stays floats, unless a float would round one of its values. The rule goes by value and not by spelling, since Spark writes ten million as `1.0E7`.

At first such a decimal behaved as a declared one. An independent test found that it then lost its cents beside a 32-bit float, and that products of a few overflowed. So it now gives way to doubles in both cases,
for the whole expression, since the ends of an edge evaluate their parts apart. Products are judged by the number of their factors and not by their places, so that a job has one type on an extract and on the whole file.

Such a column has `places` and no precision, so downloads and `edges` still give it as doubles. Only what jobs compute from it has changed its type.

## Floats

| design | outcome |
|---|---|
| Sort the terms | Not built. They are on many nodes |
| An accumulator for the whole range of floats | Not built. It takes 270 bytes for each vertex |
| Three bins of 32 bits, as weights had | They have no sign, hold 2^32 terms, and keep only 12 bits below the largest term's last |
| **Two bins of 80 bits, in 120 each** | Chosen, for weights too. It has the four words that totals had room for, and is exact for terms within 2^28 of each other |

The bins lie so that all terms from 2^-20 to 2^60 have the same highest one, and adding them takes no other branch.

Welford's update depends on order, so a deviation now comes from the sum and from three bins of exact squares, in integers. Where the two nearly cancel the terms are alike, and nothing has been dropped.
Equal terms give exactly 0. That state has ten words, so only a job with `stddev` keeps the wider totals at each vertex. A count keeps none.

A mean divides the exact total in 256 bits, and rounds once. DuckDB was meant to be the oracle for it, and is not: for seven payments of 897.55 its `avg` differs from its `max`.

## Cost

Nanoseconds in a loop over these functions alone, at `opt-level = 3`. Each is the best of 40 runs on a busy host.

| | before | after |
|---|---|---|
| a term of a sum of floats, at a scattered vertex | 1.7 | 12 |
| the same in a run of 20 | 0.2 | 10 |
| a term of a deviation in such a run | 6.7 | 20 |
| finishing a sum | 2.5 | 15 |
| finishing a mean | 2.7 | 75 |
| finishing a deviation | 4.1 | 410 |

A first version, which moved the bins at every addition, took 16 and 14 in the first two rows.

These are the nodes' processor seconds on two nodes, as medians of alternating runs in builds with `opt-level = 1`, on a host with three times more work than cores. The earlier build lacks some other mends too. No release build was timed.

| | before | after |
|---|---|---|
| the analysts' night, on `generate --model payments --fraud --edges 1e6` | 23.1 | 30.7 |
| a load of 2e6 rows of CSV with amounts | 2.6 | 3.7 |
| `sum` of those amounts | 0.25 | 0.61 |
| `sum` of the same as doubles in Parquet | 0.26 | 0.50 |
| their `stddev` | 0.18 | 0.44 |
| their `sum` over a frame of `rows` | 0.90 | 1.25 |

In a profile of the later night, 2% of the samples were in the totals' own functions, and 13% in helpers for arrays that this level does not inline.

While rows are added, a vertex's tally takes 40 bytes for a sum or a mean of floats, where it took 16, and 88 for a deviation, where it took 32. A count takes 8 in place of 16.
