# One change of the stored format: rows, a kept placement, string keys and shared blobs

## The problem

A load threw away every amount and time, found its placement again each night, took three times as long with UUIDs, and could
share nothing with another snapshot or with its own last attempt. Each seemed to need a change of format, and every change of
format costs a fixture, a migration and an upgrade step. So all four were designed together, before any was built.

The outcome is smaller than expected. **One thing is added, a third *series* of pieces, and nothing that exists changes.**

| wanted | the first guess | what it needs |
|---|---|---|
| edge columns | values inside the blocks | a new series, `Rows`, in the blocks' order |
| a kept placement | a new piece with each vertex's position | nothing new. A shard's keys are its vertices in order, which is the placement |
| string keys without renumbering | keys that are hashes, and a second piece of ranks | nothing new. Only the list of keys holds ranks, since blocks name indices |
| shared blobs | another way to name blobs | further objects in `Snapshot::objects`, which may be of another run |

## Series

A series is one object of the store: pieces numbered without gaps in each shard, which are repaired, counted and removed
together. There were two, written out by name in nine places of the coordinator. Now `Series` lists them, `Snapshot::objects`
says how many pieces each has, and the coordinator goes through those. A later kind of piece is one more variant, one more
field of `Snapshot` with a default, and no change to a decoder.

Rows could not simply follow the properties in the body. Both are of unknown length while they are written, side by side.

## Rows

**They name no vertex.** A block's directed edges have an order that both of its shards see. The rows follow it, with one bit a
row to say where the next edge begins. Counts for each edge would take two or three bits at their frames' width, and the bit
lets one edge go on over any number of chunks. So a pair with a hundred million rows is no special case for a reader.

**They are stored once, with one of the block's two shards.** The blocks themselves are in both. Rows in both would let either
end read them from its own disk, but even after placement most rows of the payments graph join two shards. That is about 9 bytes
a row in place of 5, and the load would send every column three times more, whether or not a job ever names it. With one holder,
what crosses the network is chosen by the job, and crosses once, before its first superstep:

| a job wants | the holder | the other end gets |
|---|---|---|
| `edge_where` | evaluates it on its chunks, and folds it to a bit an edge with the starts | that bit. Both ends then filter the same block, for a derived layout or for masks |
| `weight` | sums or takes the least for each edge | one number an edge, and only if its side of the message slot has the edge |
| time order, `aggregate` over rows | | the stored chunks of the named columns, as they are: 2 to 3 bytes a row each |

`node/src/edge_rows.rs` reads a block's rows for either end, and `edges` uses it in just that way. A group that holds the whole
graph fetches shards anyway, and then has every holder.

**Chunks hold many blocks.** On 300 machines a block has a few thousand rows, and a blob for each block and column would be
hundreds of millions. A chunk has up to 65,536 rows of any of the holder's blocks, and an index of spans says which. Nothing is read,
not even the index, until a query names it.

**Pcodec compresses the numbers.** The other way was our own: scale floats to cents and times to seconds, and pack frames of 128.
That is a few nanoseconds a value, but a frame is as wide as its largest amount, and one float that is no whole number of cents,
or a column that came from 32-bit floats, needs another case. Pcodec finds all of these, has a stable format, and is one call.
Times that really have microseconds are 41 bits of noise over a month, and no coding brings those under 7 bytes with an amount.

**Sorting.** The rows travel once, with their edges. A block is sorted in memory if it fits a thread's share. Otherwise it is
divided at sampled links, and the rows that equal a splitter need no sort, which is what ends the recursion for a hub pair.
A second shuffle for the columns would have left the plain path untouched and let plain jobs start sooner, at the price of sending
and sorting the ends twice.

## What later work adds

- **Files that have not changed.** A series for each input file, stored on its reader and one partner, and named by a run that
  the catalogue records beside the file's path, size and time. It holds the file's edges as the reader has encoded them: the
  ghosts, and two numbers a row. A snapshot lists those that it uses in `objects`, and an object goes when no record lists it. The same
  pieces serve the next attempt, and the next night.
- **Properties as the input's own chunks.** The same series, with the vertex table's column chunks as they are, and the rows'
  locations in the body. A column that a job names is reshaped into today's chunks, as an object that may be lost.
- **`--spec`** needs nothing here: a constant `type` is a dictionary of one string, and a missing column is a bit a row.

## Figures

3e7 rows of `generate --model payments --amounts`, on four nodes of one thread, twice each in turn, on a busy host.

| | core-seconds | sent | stored, one copy |
|---|---|---|---|
| 4da87425 | 16.0, 13.9 | 638 MB | 158 MB |
| this, without edge columns | 16.0, 13.8 | 638 MB | 158 MB |
| with `amount` and `ts` | 25.1, 23.7 | 1,140 MB | 300 MB, which is 4.75 bytes more a row |
| the same with `--memory 256MiB` | 23.9 | 1,140 MB | the same, at a peak of 120 MiB |

Columns cost about 300 ns a row, and the profile is flat: allocation 6%, copies 4%, Pcodec 6%. They travel as plain columns, 16 bytes
a row, and are cut into small Arrow arrays at each of three sorts.

## What is left

- Skipping unchanged files was [built in another way](carried-rows.md) than is planned above.
- A pass's routes list the holders of `Rows` too, so a job can use `EdgeRows` as it is.
- Scaling amounts and times to integers at the reader would cut their 16 bytes on the wire and in scratch to about 6.
- [The kept placement](kept-placement.md) and [string ids](string-ids.md) each end with their own gaps.
- Each page of `edges` counts all rows again, so millions of rows take minutes. At first each shard also had only its own share of a page's
  bytes. With UUIDs every page was then cut short within its first shard, and the last rows of a shard took twenty pages.
