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

## Ids in 16 bytes, which are not in 0.2

6ae6e19c holds a lower-case UUID as its 128 bits, and a string of up to 13 bytes as itself: in the tables' cells, on the wire and in scratch. Any other string keeps its second miss, and its cell grows from
16 bytes to 24. What that costs such ids was not timed. **It came too late for the release.**

4da87425 and 6ae6e19c took turns on a quiet machine, with 1e8 rows of payments on 8 nodes of 4 threads (`benchmarks/load.py DATA --nodes 8 --threads 4 --no-phases`).

| | 4da87425, core-seconds | 6ae6e19c | MB sent | median peak, MiB |
|---|---|---|---|---|
| integers | 92.8, 91.0, 89.6 | 85.2, 83.6, 84.2 | 2,864 and 2,271 | 2,277 and 2,500 |
| UUIDs | 297, 317, 304 | 129, 122, 126 | 10,136 and 3,018 | 2,447 and 2,850 |
| wide vertices | 222, 191, 187 | 98.6, 96.0, 94.0 | 8,314 and 3,767 | 3,055 and 2,524 |

So UUIDs cost 1.50 times the integers, where [705569b9](leaner-load.md#on-a-quiet-machine) had 1.85, and their peak is 16% above 4da87425's, not 67%. That would still miss 1.4.
In other runs of 6ae6e19c, with `--verify`, six jobs on each input gave right answers.

The profiles are from four cores of a busy host.

- **UUIDs:** reading takes 51 core-seconds against 17, and registering, ranking and migrating 13.5 against 5. Of all samples, 14% are the tables' lookups, 7% Snappy, 5% copies and 4% the clearing of pages.
- **Wide vertices** add 8 core-seconds to the reading. The rest of their load is that of the integers, of which a third is the search for a placement.
- **An amount and a time** take 4.75 bytes a row on disk. The idle nodes then hold 853 MiB, against 865 without them.

Our first tag was one byte, in the place of a UUID's version. But UUIDs made from hashes have any version, and one long id sends its whole batch the slow way. So the tag has three bytes.

**The integers' peak is not mended.** We blamed the search's freed arrays, whose pages a spill buffer could not take. 6ae6e19c lets it, and trims the heap after the search. Migration then holds
1,891 MiB in place of 2,158, but the peak stays. It comes as packing begins, while the rows are tied to their vertices. Of its 220 MiB above 4da87425's, 42 are there with next to no graph.
