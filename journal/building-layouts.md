# Building a layout fast enough to do it every night

With [groups](groups.md), every machine lays out the whole graph, or a large part of it, before the batch begins. At 3e8
edges on 8 cores that took 7 s after a fetch of 5 s, before passes that lasted 11 s.

All figures come from `crates/layout/examples/build.rs`, on a snapshot of 128 shards that a real load placed:

```sh
phantom up --dir D --nodes 16 && phantom load g --model chung-lu --edges 3e8 --cluster D && phantom down --dir D
cargo run --release -p phantom-layout --example build -- D 8 partial 1 2 4
```

## What was slow

- The local edges were copied into a list of pairs, which was read twice for each side and scattered over the whole node's
  rows. Every row was then sorted by comparison.
- The cut was covered by one thread for each peer. A group of two used one core of eight, and a group of four three.
- The peak held the topology, the list of pairs and the lists.

## What it does now

1. **Rows are sorted shard by shard, with no comparison.** A shard's topology has every edge that touches it, so its rows need
   nothing else. A block lists each row's neighbours in order of index, and masters are numbered by run, shard and index. Two
   stable passes, by band of rows and run and then by row, therefore leave every row sorted.
2. **A shard's topology is freed when its rows are packed.** A node with no peers does this as shards arrive, beside the fetch.
   Any other node checks its shards and counts degrees as they arrive, and does the rest afterwards.
3. **All threads cover one cut.** Each takes a local shard, and locks the counters of the peer's shards in turn.
4. **Blocks are decoded in vector instructions,** into one array for each field. The stored bytes have not changed: eight links
   of a block were already a group of one width. Checking a block notes where reading can resume, so threads can share one.
5. **Members are kept as blocks too,** with a mirror's place for the remote index. The same sort reads them once for the
   masters' rows and once, transposed, for the mirrors'.

## Figures

The slowest node's seconds on 8 threads of a quiet 32-core AMD EPYC, with no fetch, and the peak in bytes an edge, the stored
topology included. Two or three builds ran side by side. The first version had steps 1 to 5, and the layout of whole bytes.

| | nodes | before | first version | peak before | peak, first version |
|---|---|---|---|---|---|
| chung-lu, 3e8 | 1 | 7.0, 7.9 | 4.1, 4.1 | 17.8 | 10.2 |
| | 2 | 11.1 | 4.2 | 12.6 | 10.0 |
| | 4 | 3.3, 3.8 | 2.3, 2.6 | 13.8 | 9.5 |
| payments, 1e8, median of three | 1 | 2.42 | 1.15 | 14.3 | 8.2 |
| | 2 | 2.57 | 0.91 | 13.6 | 8.4 |
| | 4 | 1.08 | 0.62 | 13.6 | 9.2 |
| | 16 | 0.21 | 0.27 | 17.8 | 17.2 |

The second version (`2bef89a`) is the one in use. It also [compresses](compressed-layout.md) what it builds. It ran alone on the same
kind of machine, so a little of its gain may be from that. The snapshot of payments was placed anew.

| | nodes | seconds | processor ns an edge (before) | peak |
|---|---|---|---|---|
| chung-lu, 3e8 | 1 | 2.7, 2.4 | 54 (158) | 6.5 |
| | 2 | 2.1, 2.1 | 89 (156) | 8.5 |
| | 4 | 1.5, 1.4 | 113 (177) | 9.5 |
| | 16 | 0.58 | 159 | 12.7 |
| payments, 1e8, one run | 1 | 0.89 | 54 (130) | 6.5 |
| | 2 | 0.71 | 86 (148) | 7.0 |
| | 4 | 0.44 | 97 (141) | 8.2 |
| | 16 | 0.16 | 136 (178) | 14.2 |

The scheduler's constants are fitted to the first four rows. How much of a build the fetch hides was not measured by itself.

## Wrong guesses

- I expected the first version to take about 30 ns an edge, and five times less time. It took half the time on a group of
  one, and 0.7 of it on a group of four. Its processor time had fallen further than that, but three or four threads in eight were idle.
  What I then found by reading: the offsets were summed on one thread, so were the phantoms sorted and the heap trimmed, and
  the first band of a shard was its 64 largest hubs. The second version mends those, and votes in vector instructions.
- Vector decoding alone hardly moved the total: 53 ns an edge before and 43 to 50 after, on one thread of a busy host, on 2e7
  edges in 128 and in 32 shards. The passes that follow it scatter, and wait for memory.

## Not tried

- Covering a cut while it arrives. The counts of every peer would have to be held at once, which is a counter for every vertex
  of the graph.
- Sorting a node's local rows on arrival when it has peers, and adding the mirrors afterwards. It would hide most of the
  sort on well-placed graphs, for one more pass over all rows.
