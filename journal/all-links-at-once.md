# A load that sends on all links at once

## The problem

On 124 machines, registering took 37 to 78 s against [the tenth](the-tenth.md)'s 15, ranking 12 to 17 against 5, probing 16 to 26 against 4, and the first clustering 41 against 10.
Reading the code found four things that grow with the nodes.

| | at 128 nodes | now |
|---|---|---|
| Every shard packed its blocks in ascending order of the other shard | All nodes would send to the same two or three at a time. By arithmetic, 200 to 400 s | Each shard has an order of its own |
| A task sent one peer a whole list of ghosts or values | 1 to 8 MB, through a window of 128 KB, with a backlog of 8 MB for all peers | A task of 16,384 ghosts, with the next serving another node, showed no gain. It is only in 36d760e2, as `stretches.rs` |
| A chunk of the vertex table was scattered over all shards | Nine ids a message, and 2.5 million messages a node | Chunks are joined to 256 ids a shard |
| A reader sees most ids once, and a level's halo is most of its arcs | About 5.5e8 ghosts a node | Not mended. Sending the edges themselves would cost more |

## What it gained

`python3 -m benchmarks.load_on_links`, in 36d760e2, loads 2e8 edges. These are single runs on four cores of a busy host, before and after. Their answers were not verified.

| seconds | registering | first clustering | packing | the load |
|---|---|---|---|---|
| 16 nodes, 37.5 MB/s, 40 ms | 3.6, 3.5 | 3.7, 3.9 | 2.3, 2.3 | 50.9, 52.2 |
| 8 nodes, 37.5 MB/s, 200 ms | 2.5, 2.6 | 5.3, 5.2 | 3.3, 3.6 | 60.6, 65.0 |
| 8 nodes, 6 MB/s, 40 ms | 9.0, 8.5 | 20.9, 16.4 | 11.2, 6.8 | 184, 187 |

The first two were bound by the cores, and show nothing. In the third, the new build's reading took 13 s longer, beside another load on the same cores. **No whole load got quicker.**

[The third attempt at the real size](real-size.md) had these changes, on other machines:

| seconds | registering | ranking | probing | sampling | first clustering | its contraction | edges to blocks | packing |
|---|---|---|---|---|---|---|---|---|
| before | 37, 78 | 12, 17 | 16, 26 | 22 | 41 | | | |
| after | 84 | 6 | 21 | 36 | 44 | 29 | 78 | 43 |

**We had guessed that long tasks held up registering and fetching. Nothing bears that out.** Only the ranking is clearly quicker. The old order of packing never ran at this size.
Registering sends about 35 MB/s a node, and we did not know why. [A later entry](ids-by-prefix.md#why-registering-is-slow-on-many-machines) has the cause. Nothing overflowed at 2.95e9 vertices.

## Not tried

- Registering a section while the next is read, when the links are idle.
- The tenth was not run again, so its load stands at 146 s, against an aim of 90. While it read, one machine's workers had 122 core-seconds and the check 175. Its registering took 10 core-seconds in 15 s.
