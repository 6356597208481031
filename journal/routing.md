# Routing: direct, along a grid, or both

**Problem.** With direct connections, a superstep in which everyone has something for everyone costs n²
writes, however few the bytes: a million at 1,000 nodes, with a thousand sockets in each process.

**Built.** Direct routing, and a two-hop grid: along the origin's row, then along the destination's column.
A relay re-bundles by destination, and keeps part-filled bundles until the barrier tells it that it has seen
all that it must relay. Passing them on at once would bring the n² writes back. Relays here only bundle;
[combining](combining.md) is the engine's.

**Measured.** `cargo run --release -p phantom-transport --example supersteps -- NODES ROUTING SUPERSTEPS PEERS BYTES`
at b83a2a1, all nodes on one otherwise idle 8-core AMD EPYC virtual machine. Milliseconds a superstep, median
of three rounds, as direct / grid / auto:

| nodes | 100 B to two peers | 100 B to all | 2 kB to all | 16 kB to all | 16 MB a node, spread over all |
|---|---|---|---|---|---|
| 16 | .36 / .38 / .60 | 1.1 / .86 / .90 | 1.2 / 1.1 / 1.3 | 1.4 / 1.4 / 1.6 | 26 / 40 / 26 |
| 32 | .73 / .70 / .62 | 4.1 / 2.0 / 2.7 | 4.4 / 3.1 / 3.3 | 6.5 / 5.3 / 6.2 | 65 / 79 / 68 |
| 64 | 1.5 / 1.5 / 1.7 | 17 / 8.4 / 8.1 | 18 / 12 / 13 | 29 / 25 / 29 | 223 / 179 / 212 |
| 128 | 3.4 / 3.6 / 3.7 | 65 / 22 / 24 | 70 / 38 / 40 | 100 / 89 / 85 | 708 / 343 / 328 |
| 256 | 5.5 / 5.6 / 4.9 | 221 / 61 / 58 | 259 / 108 / 105 | 379 / 290 / 295 | 1,218 / 612 / 601 |

At 16 nodes auto *is* direct, so those two columns show the noise, which is large below 2 ms.

**The wrong guess.** The first rule was one threshold: direct up to 96 nodes. But the crossover is in bytes as
much as in nodes. At only 32 nodes the grid halves a light all-to-all superstep, which is what the tail of a
k-core or a BFS consists of, while it loses on a dense one, because it sends most bytes twice.

**The rule now.**

- Above 64 nodes, always the grid. It wins even on dense traffic there, where a fixed pool divided among all
  peers leaves direct routing with batches of 16 KiB, and it keeps connections to about 2√n.
- Up to 64, each origin decides in each superstep. It holds its batches back until they pass 2 KiB a member.
  If they do, all go direct. If the superstep ends first, and the grid would save ten writes or more, all take
  the grid. Origins need not agree, because the barrier counts batches for relays and destinations separately.

At 64 nodes the grid is a little ahead on dense traffic too. Direct is kept there because loopback makes the
second copy of each byte look cheaper than it is on a wire.

**Rows are machines** when their numbers of nodes make a reasonable grid, so that the first hop never leaves the
machine and each byte crosses the network once. [congestion.md](congestion.md) has that measurement.

**Waking less.** A node that has reached the barrier is woken once for a trickle of small bundles, not for each.
With 20 B to all among 256 nodes on 8 cores, the median of six rounds went from 80 to 68 ms. At 32 nodes it made
no difference.

## Light supersteps among a thousand nodes

**Problem.** Core numbers took 170 ms a superstep on 1,000 nodes and 32 cores, though a node had some 10 kB to send. A few
bytes for nearly everyone are 62,000 writes even along the grid, at tens of microseconds each.

| way | writes | verdict |
|---|---|---|
| a grid of three dimensions | 27,000 | Not built: a third copy of every byte, for half the writes |
| mail rides the barrier's tree | none extra | Not built: the root alone would sort a million batches |
| one *hub* in each row: origin, its hub, the destination's hub, destination | 3,000 | Built (190e289) |

Hubs are a column of the grid, so they need no new connection, and each pass has its own. An origin takes them if its whole
superstep is under 128 KiB, or 16 KiB where its hub is on another machine. The same commit returns credit once a bundle
instead of once in 16 KiB, and keeps the barrier's counts in an array instead of a tree.

The `supersteps` example with 1,000 nodes on 8 cores, on either side of the limit: 100 B to all takes 154–161 ms through hubs, and
140 B takes 420–447 ms along the grid. So on one host the limit could be higher; that was not tried, since a hub is one thread.
With 20 B to all it is 100–107 ms, and an empty superstep 20–23.

Five algorithms at 3e8 edges, 1,000 nodes on 8 cores, one run each on two machines of the same kind, not verified:

| | BFS | components | core numbers | PageRank | betweenness | all, s |
|---|---|---|---|---|---|---|
| 6812ba5 | 5.5 | 6.7 | 319.8 | 50.7 | 18.6 | 401 |
| 4a2b57d | 2.5 | 3.4 | 101.7 | 33.9 | 8.7 | 150 |

In a profile of core numbers, the kernel's share fell from about a third to a fifth. The rest is spread thinly over the
handling of two thousand tiny batches a node.

## Sixty-four machines: nothing helped

On 64 virtual machines, a node on each, a superstep with almost no mail costs 15 ms, against a round trip of 2. The guess was
its five hops: two up the tree, two down, and the relay's. Five algorithms at 1e9 edges, on d4e9633 with the constants made
variable, twice each in one cluster:

| tree's fan-out | routing | s |
|---|---|---|
| 8 | as it is | 7.5, 9.2 |
| 64 | as it is | 8.7, 8.5 |
| 64 | always direct | 9.2, 7.1 |
| 64 | the grid up to 16 KiB a member | 9.1, 7.5 |
| 64 | always the grid | 7.4, 8.2 |
| 64 | always the grid, with hubs | 7.3, 9.0 |

None is outside the noise, so nothing was changed. Sampled machines were 50 to 80% idle, and had up to 20% of their time stolen.
Every barrier waits for whichever of 64 is not being run just then, and only fewer supersteps help with that.

## Dense traffic crosses the network once

**Problem.** Above 64 nodes every superstep took the grid. That was chosen on loopback. With a node on each machine, it sends
most bytes over the network twice.

**The rule now.** A large exchange has three tiers: hubs as before, relays up to 2 KiB a member, and direct above that. It keeps to
the grid where rows lie within machines, since that crosses once anyway; a machine with very many nodes is now cut into several rows
for this. It also keeps to it unless the node can afford 128 KiB for each peer and open exchange out of a sixteenth of `--memory`, and
has the descriptors, and its machine would have at most 65,536 links.

**Measured.** `up --nodes N --threads 1 --memory 2GiB --routing R`, then ten PageRank iterations on `--model chung-lu` with
`--groups 1`. The host has 32 cores and was shared, at a load average of 130 to 230. Answers were not verified in these runs.

| nodes, edges | sent, MB: grid | auto | buffers, MB: grid | auto | CPU seconds: grid | auto |
|---|---|---|---|---|---|---|
| 128, 2e7 (three runs) | 694 | **390** | 165–169 | 91–94 | 6.4–7.3 | 9.0–10.3 |
| 256, 2e7 (three runs; under 2 KiB a member) | 853 | 853 | 223–229 | 226–229 | 10.7–12.9 | 10.9–12.3 |
| 256, 1e8 (one run, with the lower limit below, which both exceed) | 3,808 | **2,048** | 948 | 410 | 26 | 44 |

**What it costs.** More and smaller writes: 40 to 70% more CPU here, and on one host that buys nothing. The last run took 24 s
against 13. `--routing grid` is the old behaviour. It has not been timed on more than 64 real machines.

**Tried and dropped.** Going direct from 512 B a member took the second row to 476 MB, but its CPU from 12 s to 26. Under 2 KiB a member,
the second copy is at most half a megabyte a superstep among 256 nodes, which is about a millisecond of a link.
