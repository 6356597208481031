# String ids

## The problem

A load of UUIDs took three times as long as one of integers, and sent four times the bytes. A string's key is its rank in byte order,
and the load worked on keys from its first step. So each *chunk* sent its distinct ids away to be ranked, which for 14,000 rows is
nearly every end of every edge. Nothing could be kept for the next attempt either.

## The options

| | |
|---|---|
| Keys become hashes | No ranking at all. But `samples` is documented by rank, and every "smallest id" compares keys, so ranks are needed anyway. At 3e9 vertices, two 64-bit hashes are equal in one load of five |
| A 128-bit hash stands for the string | One miss of the caches in place of two. It is exact only if nobody chooses ids to collide |
| **Tables of strings, and ranks last** | The readers' dictionaries and the hash shards hold the strings, and compare them whole. The distinct ids are ranked once, after the edges have been numbered. Nothing that is stored changes |

The third was built. A string now crosses the network once for each node that reads it, once to be ranked and once to migrate, and the
load has one path for both kinds of id. Its edges therefore outlast an attempt, as integers' do.

## Figures

3e7 rows of `generate --model payments --string-ids` on four nodes of one thread, three runs in turn on a busy host.

| | core-seconds | sent |
|---|---|---|
| integers, 4da87425 | 13.7, 15.7, 15.5 | 638 MB |
| integers, now | 14.9, 14.0, 14.3 | 638 MB |
| UUIDs, 4da87425 | 48.1, 50.5, 43.8 | 2,438 MB |
| UUIDs, now | 27.5, 26.2, 26.2 | 935 MB |

That is 1.8 times the integers, and the aim was 1.4. Of the 12 seconds between them, about 5 are Snappy and Parquet on 2.1 GB of
text in place of 0.5, which alone is 1.35 times. About 5 more are the dictionary's second miss, to compare the string. At this size a shard's
table is under 2 MiB and has no huge page. Handing the dictionary slices in place of row numbers gained under a second. Not tried: UUIDs as
16 bytes inside the cell, which would end the second miss for them.
