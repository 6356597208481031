# More than 2³² edges on a node

A layout's rows had 32-bit offsets, and a node with more edges in one direction panicked. That is about 43 GB of layout,
which one machine holds easily.

## Refuse it, or make it work?

| | cost |
|---|---|
| Refuse | A machine of 256 GB would have to run several nodes, with mirrors between them. And a snapshot's summary bounds a node's edges only within a factor of four, so an early refusal would turn away graphs that work |
| 64-bit offsets | 16 more bytes a vertex and 4 a mirror, on every graph |
| **32-bit offsets and anchors** | One branch that always goes the same way, until a node has that many edges |

Only the last was built. A row keeps the low 32 bits of its offset, and one row in about every 2³² entries is an anchor
with the whole. Its cost on ordinary graphs is [within the noise](one-superstep-loop.md#what-it-cost) (`e2af04d`).

Unit tests compile the offsets at 16 bits, so a graph of 1,024 vertices wraps them several times, and its edges are
read back from the layouts and compared. The real size is an ignored test:
`cargo test --release -p phantom-layout --test large -- --ignored`. It lays out 4.36e9 edges and checks every entry of two
lists. It passed in 546 CPU seconds and 20.3 GiB, on a heavily shared host.
No job has been run on a layout of that size.

Since the [compressed layout](compressed-layout.md), offsets are 64-bit numbers stored in frames, and there are no anchors.
A unit test sums lengths beyond 2³². The ignored test now gives its node eight shards, as a real one has, and passed in 328 CPU
seconds and 6.8 GiB.

## The rest of the class

Found by reading every `as u32` and `expect` in `layout`, `ingest` and `format::graph`.

| what | before | now |
|---|---|---|
| over 2³¹ masters, proxies or terminals on a node | a panic, or wrapped numbers for a peer's masters | refused |
| a vertex with 2³² neighbours | its degree wrapped, silently | refused |
| a shard's table of keys, ghosts or string ids | checked only at the end, by when an ordinal could have wrapped | refused at the message that passes 2²⁷ |
| 2³² string ids that share their first 96 bytes | all in one range of the sort, whose rows wrapped | refused; not tested |
| 2³² sampled edges in one shard, during placement | wrapped | placed by hash; not tested |

The other limits are values that tests lower. `Assignment::check` and `Estimate::check` let a scheduler ask beforehand.
