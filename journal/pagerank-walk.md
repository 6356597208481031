# PageRank as a walk of sixteen lanes, and differences on the wire

## The problem

PageRank was nearly half of a night's processor time, and over two thirds of its bytes. It ran eight jobs at once, and each
iteration was a gather followed by a closure for each job and vertex. Plain single-process programs did the same jobs in about a
quarter of the time. They showed that a gather costs by the cache line: sixteen lanes of 32 bits take hardly longer than eight.

## The walk

`Walk` keeps a row of up to sixteen lanes for each vertex. A master sums its in-edges and applies the equation while the sum is in the
cache, for all lanes in vector instructions. The equation is still a closure in `algorithms/src/pagerank.rs`.

- **Filters cost nothing in the inner loop.** A vertex outside a lane's subgraph holds zero there, so no edge is tested.
  Out-degrees within each subgraph are counted by one step backwards, and kept in a byte unless they are a hub's.
- **Lanes of like size go together,** since a walk reads each edge that any of its lanes has.
- **Plain rows take the place of compact copies.** From memory that is spare, a walk copies blocks of rows uncompressed, without
  the edges that no lane has. With eight lanes or more a block is copied only if that leaves out a quarter of it. A copy takes about
  two steps to make, and at that width the time goes on reading values, not on decoding.
- **A walk narrows** when its longest jobs outlast the rest by four iterations or more.
- **The number format is chosen before the first step.** Up to 30 iterations, 32 bits are [proved](narrow-numbers.md) to stay within
  1e-6. Longer jobs, and those with a `tolerance`, use `f64` at half the width, in passes of their own.

## Differences

Both ends of a message slot know which lanes it carries, so only those travel, and nothing says which. Each value is sent as the difference
between its bits and the slot's last ones, sixteen at one width. As the ranks converge the differences shrink, and nothing is lost.

The sender's base is free, since it is the other half of the masters' rows. The receiver has to keep a row for every slot that ends there,
phantoms included. So slots remember only if the pass was granted that memory, and otherwise whole values are added to an inbox as they come.

No difference can be applied twice, or to the wrong base. The transport delivers each batch once within an attempt. No checkpoint holds a base,
and an attempt's first step sends whole values.

## What each part buys

The night's 40 PageRank jobs, at `--groups 1`. Each figure is one run on a host that was busy with other work, so processor times
are good only to a quarter or so. Bytes are exact. The variants were made by switching one line off.

| | core-s | peak RSS, GiB | sent, MB |
|---|---|---|---|
| **payments at 5e7 edges, 1 × 8** | | | |
| `37d3a4b`, the walk, and the plain programs | 28.0, 15.7, 8.5 | | |
| on a slower machine: the walk, and the walk without plain rows | 24.4, 30.2 | 0.92, 0.90 | |
| there, on cnr-2000: the same two | 1.7, 1.8 | 0.16, 0.16 | |
| **payments at 1e8 edges, 4 × 8** | | | |
| `37d3a4b`, and the walk | 100, 73 | 2.30, 2.55 | 4,187, 2,511 |
| **Chung-Lu at 5e7 edges, 16 × 2** | | | |
| `37d3a4b`, and the walk | 77, 55 | 2.09, 2.53 | 11,396, 5,483 |
| on the slower machine, in three passes at once: differences, and whole values | 90, 142 | 4.17, 3.14 | 5,698, 11,571 |

Differences halve the bytes for a third more memory. In that run they also saved processor time, probably because a slot that remembers
is written in order and read by the gather, where an inbox is written at random under a lock.

On 4 × 8, the gather is 35% of the time, the update 9%, making and reading batches 17%, decoding rows 6% and the first touch of fresh pages 7%.

## Not built

- A sparse start for personalised lanes. Such a lane rides in a row that is read anyway, so it would save time only in a walk that has no other.
- A compact copy of the vertices for each small filter, which the plain programs have. Rows of vertices that are in no lane are skipped instead.
- A pool of pages for a whole node. We had put the first touch of fresh pages at a sixth of a night, and expected a pool to save it. But a gibibyte
  that has just been freed is faulted in again in 0.11 s, and clearing it in place takes 0.12. It takes up to 1.2 s only once the virtual
  machine has given it back to its host, some seconds later. A pool could save that only by holding memory that no pass wants.
- Fetching ahead into the second cache, which has more room for misses. A loop that only gathers took 7.5 ns an entry against 7.4
  when seven in ten were near, and 12.1 against 13.4 when none was.

## A second profile

A later profile of the whole night found three stalls, none of them in the gather.

- **Two fifths of the update waited for one load.** A hub was marked in its first lane's degree, so the compiler read that byte alone, converted the
  sixteen in five odd pieces, stored them, and read them back as vectors. Now any lane's byte can mark a hub, and all are treated alike.
- **A job with less damping than its lane read all the rows again** in every iteration, to add one number a vertex to its series. The step now
  shows each vertex's amounts to the program while they are in registers.
- **A large node began each night nearly idle,** for 0.6 to 0.9 s of about 8. It evaluated filters one shard after another, and a shard's
  chunks keep five threads busy. A quarter of the shards now go at once, and that wait is 0.3 to 0.4 s.

The 40 PageRank jobs at 5e7 edges on 1 × 8, twice each and in turn, on a busy host: payments went from 25.6 and 22.9 core-seconds to 23.0 and 19.6, and Chung-Lu from
20.3 and 20.1 to 20.1 and 18.0. On a quiet host, one run each, the whole batch at 1e8 edges on 1 × 32 went from 8.9 s to 8.3 on Chung-Lu, 6.4 to 5.6 on
geometric, 7.7 to 7.0 on payments and 11.9 to 11.6 on rough.

## Why `partial` stays above 0.65 of `full` on the rough graph

On 16 nodes at 5e7 edges, `partial` sends 0.53 of `full`'s bytes for betweenness and 0.70 for the searches, components and cores. But PageRank is three quarters of the night's bytes, and sends 0.76: 2,717 MB against 3,576.
Every slot sends in every step, so that is the ratio of their message slots, 4.33 million to 5.87. Placement has already taken out most of what mirrors would have merged. Differences shrink both alike, and
[a cover nearer the minimum](mirror-rule.md#a-better-cover-dropped) saved only 2 to 3%.
