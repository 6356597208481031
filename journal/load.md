# Loading: how edges travel, and where the time went

*The way that edges travel here is superseded by [a later entry](load-beside-the-batch.md).*

Load counts in the night's jobs per hour, and its peak counts in peak memory (see
[load-memory.md](load-memory.md)). It must also work with 1,000 nodes, 4,000 shards, any int64 or string id,
and an input larger than memory.

All figures are from a 32-core AMD EPYC virtual machine. *Quiet* means that it ran nothing else. *Busy* means
that it did, so only differences within one alternating series mean anything.

## Which way do edges travel?

This is the way when vertices stay where their ids hash to. When they are [placed by community](placement-of-vertices.md),
an edge crosses once more, as two indices.

A block needs the indices of both ends of its edges, and an index is known only when every edge has been
counted. Three ways were weighed on paper; only the last was built.

| way | an edge crosses the network | why not |
|---|---|---|
| to one end's shard, then to the other's, then packed back | three times | the most bytes, and edges are held in two forms at once |
| readers keep their edges and ask for both ends' indices | twice | a reader's dictionary approaches the size of the whole graph |
| **to one end's shard, which asks once for each distinct far key** | twice | built |

An answer is only indices, in the order of the question. At first the keeper did not even store which question an edge
belonged to: it read its edges again in the same order, and so numbered their keys the same way. Since fcc9d8a it replaces
each far key by its position in the question, which saves the second lookup and shrinks the edges that wait.

Measured with `cargo run --release -p phantom-load --example shuffle` at 9dc9006, in bytes for each distinct
edge. Bytes sent include the vertex table, but no replication.

| graph | nodes | sent | one copy of its block |
|---|---|---|---|
| Graph500 scale 24, from Parquet | 8 | 6.9 | 2.09 |
| Chung-Lu, 2.7e8 edges | 32 | 12.8 | 2.50 |
| payments, 1e8 edges, 63-bit ids | 8 | 21.6 | 2.47 |

Properties are stored in the order of arrival, with one small `Order` piece written afterwards.
Sorting them into index order would mean holding or rewriting them. They used to go first, so that the disk had work
while the edges were read; now they wait until it is known where their vertices go.

## String ids

A key is the id's rank in byte order, so "a component is named by its first id" needs nothing from the engine.
Ids are first made distinct by hash, and only then sample-sorted: a sample taken straight from the input would
need an extra reading, and is ruined by sorted files and hubs. The same 1e7 payments edges on 4 × 4 took 0.51 s
and 3.8 core-seconds with integer ids, and 1.21 s and 11.4 core-seconds with those ids as strings (1299f33,
busy, one run each).

## Where the time went

**The first guess was that a load is bound by the disk** and costs about 45 ns of processor an edge. The first
run took over 200 ns, and `phantom load` as a whole 450. In the order in which `perf` showed them:

1. **Key lookups**, 29% of samples in the receiver alone. A general hash table of ordinals takes three dependent
   cache misses a key. One 16-byte slot a key, looked up in batches with a prefetch, took Graph500 from 50 to
   35 user seconds (005fc4d, busy). Over half of what remained in that loop sat on the prefetch itself, which we
   took for TLB misses, and moved the tables to huge pages (69cd89a). The loop's time varied too much between
   runs, 4.9 to 9.2 s, to say what that gained.
2. **The layout**, which `load` builds before it returns, was more than half of all processor time. Deciding each
   edge in branch-free batches, and filling rows band by band under locks instead of with an atomic for each
   entry, took it from 57 to 38 user seconds with an identical result (d01a558 and 45a8d0c, busy).
3. **Idle threads.** With less work to do, 8 × 4 was still 1.4 s slower than 32 × 1. A timeline showed a second
   in which nodes only sent their topologies, one after another. They now go while the layout is built: 7.60,
   5.91 and 5.68 s became 5.50, 5.38 and 5.47 s (45a8d0c against 1299f33, alternating, busy).

`phantom load` from Parquet to two durable copies, layout included. Quiet, medians of three alternating runs,
on `phantom generate` graphs; this is before item 3:

| graph | nodes × threads | baseline ba8faa5 | 0e98552 |
|---|---|---|---|
| the standard night's | 8 × 4 | 3.88 s | 3.95 s |
| R-MAT, 2^28 edges | 8 × 4 | 6.28 s | 5.97 s |
| the same | 32 × 1 | 4.81 s | 4.58 s |
| the same | 1 × 32 | 7.34 s | 7.35 s |

The baseline already has the first half of item 1. So a sixth less user time bought 5% at best, and nothing on
the night, whose load writes 3.7 GB in those four seconds and probably is bound by the disk after all.

Two more came out of profiling the search for communities (busy, the standard night's graph on 8 × 4):

4. **A probe reads a slot before it writes it.** On a fresh page that maps the zero page, and the write then interrupts
   every other thread of the process. Faulting tables in first took the kernel's time from 33.9 to 26.4 s (62add46, one
   run each).
5. **One lock around every send.** A timeline showed 21 of 32 cores busy while edges were read. We blamed the lock on
   each shard's table, let threads leave messages for a busy shard instead of waiting, and gained nothing. We then
   blamed backpressure, and counted none at all. Stacks at context switches showed lock waits, and reading `Post` showed
   that it wrote to sockets while it held its queue. With no queue, and rows read ahead, loads of 4.05, 4.13 and 4.08 s
   became 3.74, 3.76 and 3.86 s (c0c5d03, alternating).

## Not done

- Each block is stored in both its shards, so four times in all. Storing it once would halve the topology on
  disk, but a node could no longer derive its layout alone.
- One node with 32 threads is the slowest shape. Parts of its layout run on one thread.
- The layout's cover is parallel over peers, so it uses few threads when there are few nodes.
