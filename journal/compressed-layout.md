# A compressed layout

A layout took 7.7 to 9.6 bytes an edge: whole bytes for each entry, and 32 bytes a vertex for a key, a degree and four
offsets. GBBS holds both directions in about 6. The aim was 6.5 with no slower night.

## Sizing the encodings before building any

I laid out four graphs of 2e7 edges and summed what each encoding would take for the entries of all rows, in bytes an
edge. Each includes the bit that marks a mutual edge, and an index that finds any position. The byte codes are without
one. Each cell is one node / 16 nodes.

| entries as | chung-lu | payments | R-MAT | geometric |
|---|---|---|---|---|
| whole numbers, one width in bits | 5.25 / 4.78 | 5.25 / 4.61 | 5.25 / 4.58 | 5.25 / 4.50 |
| frames of 64, from their least | 5.17 / 5.05 | 5.38 / 4.88 | 4.49 / 4.64 | 5.36 / 4.72 |
| deltas, Stream VByte | 4.58 / 4.75 | 4.47 / 4.29 | 3.73 / 3.91 | 4.16 / 3.91 |
| deltas, seven bits to a byte (GBBS) | 4.34 / 4.69 | 4.13 / 4.15 | 3.40 / 3.57 | 3.78 / 3.71 |
| **deltas, eight at one width** | 4.18 / 4.41 | 4.39 / 4.13 | 3.22 / 3.53 | 4.40 / 3.95 |
| deltas, two widths for each 64 | 4.02 / 4.15 | 3.99 / 3.86 | 3.13 / 3.35 | 3.70 / 3.48 |
| the deltas' own bits, a floor | 3.05 / 3.26 | 2.90 / 2.82 | 2.21 / 2.37 | 2.58 / 2.43 |

Byte codes are decoded one entry at a time, and were no smaller than groups of eight on the graphs that are hardest to
compress. Two widths would save 0.1 to 0.7 bytes more, but need their shifts computed for each group where one width takes
them from a table. That is the next thing to try if memory matters more than it does now.

Only 2 to 6% of these graphs' edges are mutual, so storing those once would save at most 3%. It would need a third list for
each vertex, and take away an edge's one position in its row. I did not build it.

## The two that were built

Both keep what the kernels rely on: an entry has a position, any row is found in constant time, a search can leave a row
at its first entry, and a pull decodes 2,048 entries into a buffer and prefetches from that.

- **Deltas in groups of eight** (`compress/deltas.rs`). Groups run on across rows, so short rows cost no padding and a sweep
  has no branch at the end of a row. It marks where rows start, and undoes the deltas with a segmented prefix sum in vector
  instructions. A header for 128 entries has the sixteen widths. A sum of all deltas, every 4,096 entries, lets threads share a hub.
- **Whole entries at one width in bits**. It has no header and no sums.

In both, offsets, terminals, degrees and keys are frames of 64 numbers, stored as distances from their least. Offsets are
64-bit numbers in that form, so the [anchors](many-edges.md) for nodes with over 2³² edges have gone.

Bytes an edge for the whole layout, on one node / 16 nodes, from `cargo run --release -p phantom-layout --example build`. The
generated graphs have 2e7 edges, and all were placed by label propagation or by hash, as loads then did.

| | before | one width | **deltas** |
|---|---|---|---|
| chung-lu | 7.67 / 9.45 | 5.62 / 6.03 | 4.43 / 5.52 |
| payments | 7.73 / 8.68 | 5.94 / 5.83 | 4.97 / 5.22 |
| R-MAT | 7.80 / 8.63 | not run | 3.41 / 4.09 |
| geometric | 7.72 / 8.08 | 5.95 / 5.42 | 4.98 / 4.74 |
| cnr-2000 (web) | 10.35 / 8.36 | 5.71 / 4.90 | 3.67 / 3.46 |
| roads, north-east USA | 19.01 / 19.11 | 7.83 / 7.34 | 7.79 / 7.29 |

Roads have 2.5 edges a vertex, and miss the aim. With `--mirroring full`, chung-lu on 16 nodes takes 6.01, and with `none` 7.59.

## What the profile said

The first night on deltas (chung-lu, 2e7 edges, 4 nodes, a busy host) took 48.0 processor seconds against 46.4 for a nearby
build without them. A third of the decoding was waiting for the packed bytes, as the old unpacking had taken longer than the new
decoding did in all. A sweep now prefetches 2 KB ahead. Reading offsets and terminals one at a time was 3% of the night, and
they are now unpacked a frame at a time.

## The estimate

An entry that points at one of *n* things is taken to cost log₂ 2*n* bits, less 1.4 log₂ (row length) − 2.3 where that is
positive, and a vertex 12 bytes. On chung-lu, payments and geometric at 2e7 edges on 1, 2 and 4 nodes, that is between 1% under and
12% over. On chung-lu on 16 nodes it is 6% under. It knows nothing of locality, so it is 30 to 70% over on the real graphs.
