# A compressed layout

A layout took 7.7 to 9.6 bytes an edge: whole bytes for each entry, and 32 bytes a vertex for a key, a degree and four
offsets. GBBS holds both directions in about 6. The aim was 6.5 with no slower night. The size was reached, but **the night
takes 3 to 13% more processor time.**

## Sizing the encodings before building any

I laid out four graphs of 2e7 edges and summed what each encoding would take for the entries of all rows, in bytes an
edge. Each includes the bit that marks a mutual edge and, except for the byte codes, an index that finds any position.
 Each cell is one node / 16 nodes.

| entries as | chung-lu | payments | R-MAT | geometric |
|---|---|---|---|---|
| whole numbers, one width in bits | 5.25 / 4.78 | 5.25 / 4.61 | 5.25 / 4.58 | 5.25 / 4.50 |
| frames of 64, from their least | 5.17 / 5.05 | 5.38 / 4.88 | 4.49 / 4.64 | 5.36 / 4.72 |
| deltas, Stream VByte | 4.58 / 4.75 | 4.47 / 4.29 | 3.73 / 3.91 | 4.16 / 3.91 |
| deltas, seven bits to a byte (GBBS) | 4.34 / 4.69 | 4.13 / 4.15 | 3.40 / 3.57 | 3.78 / 3.71 |
| **deltas, eight at one width** | 4.18 / 4.41 | 4.39 / 4.13 | 3.22 / 3.53 | 4.40 / 3.95 |
| deltas, two widths for each 64 | 4.02 / 4.15 | 3.99 / 3.86 | 3.13 / 3.35 | 3.70 / 3.48 |
| the deltas' own bits, a floor | 3.05 / 3.26 | 2.90 / 2.82 | 2.21 / 2.37 | 2.58 / 2.43 |

Byte codes are decoded one entry at a time, and were larger than groups of eight on chung-lu and R-MAT, though smaller on
most of the rest. Two widths would save 0.1 to 0.7 bytes more, but need their shifts computed for each group where one width takes
them from a table. That is the next thing to try if memory matters more than it does now.

Only 2 to 6% of these graphs' edges are mutual, so storing those once would save at most 3%. It would need a third list for
each vertex, and take away an edge's one position in its row. I did not build it.

## The two that were built

Both keep what the kernels rely on: an entry has a position, any row is found in constant time, a search can leave a row
at its first entry, and a pull decodes 2,048 entries into a buffer and prefetches from that.

- **Deltas in groups of eight** (`compress/deltas.rs`). Groups run on across rows, so short rows cost no padding and a sweep
  has no branch at the end of a row. It marks where rows start, and undoes the deltas with a segmented prefix sum in vector
  instructions. A header for 128 entries has the sixteen widths. A sum of all deltas, every 4,096 entries, lets threads share a hub.
- **Whole entries at one width in bits** (`018b217`, removed by the next commit). It has no header and no sums.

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

Larger graphs have larger gaps. On 1, 4 and 16 nodes, deltas take 5.12, 5.79 and 6.23 for chung-lu at 3e8 edges (9.64 and 8.38
before, on 1 and 4), and 5.30, 5.45 and 5.44 for payments at 1e8. By that trend chung-lu on 16 nodes passes 6.5 near 1e9 edges,
which was not run.

## What it costs

The night's processor seconds on a quiet 32-core AMD EPYC, from `phantom bench --model M --edges E --nodes N --threads T
--groups 1 --in-cluster --pad-bytes 0 --no-verify`. The three builds have the same engine: whole bytes are `0410189`, and deltas
`2bef89a`. Every run is listed, except at 1e8, which has the median and range of three. These runs' answers were not verified.

| | nodes × threads | whole bytes | one width | **deltas** | summed peak MB, bytes / deltas |
|---|---|---|---|---|---|
| chung-lu, 3e7 | 1 × 32 | 82.8, 82.7 | 85.7 | 93.2, 93.4 | 953 / 711 |
| geometric, 3e7 | 1 × 32 | 100.3, 102.4 | 107.6 | 113.1, 111.4 | 993 / 738 |
| R-MAT, 3e7 | 4 × 8 | 93.2, 93.5 | 97.1 | 99.8, 99.9 | 1,410 / 966 |
| payments, 3e7 | 16 × 2 | 139.2, 144.7 | 144.0 | 147.3, 144.8 | 1,905 / 1,852 |
| chung-lu, 1e8 | 1 × 16 | 234 (222–247) | not run | 253 (251–260) | 2,836 / 2,060 |

The batch's wall time grew by more: 17.4 to 20.3 s in the last row, and 3.8 to 6.1 s on R-MAT. At those commits the scheduler ran
a pass alone if its state was over twice the layout, so a smaller layout made passes take turns, which also lowered the peak.
`9ab77fa` judges by the vertices instead. The comparison has not been repeated since, so only the processor seconds here speak
of the encoding, and even they include whatever taking turns cost.

I kept deltas, because they alone stay within 6.5 bytes at 3e8 edges. One width needs 25 bits an entry there on one node, which
is 6.25 bytes an edge before the vertices. It does cost 1 to 8% less time, and the two differ only in `compress/deltas.rs` and
`lists/part.rs`. If jobs an hour matter more than a fifth of the layout, it is the one to take, or to choose when memory is
plentiful. As committed it does not free its parts while it joins them, so its build peaks at 12 bytes an edge.

## What the profile said

The first night on deltas (chung-lu, 2e7 edges, 4 nodes, a busy host) spent 4% of its time decoding sweeps, of which a third was
waiting for the packed bytes. A sweep now prefetches 2 KB ahead. Reading offsets and terminals one at a time was another 3%, and they
are now unpacked a frame at a time. Finding and reading scattered rows was 4%, with the work on their entries, and is unchanged.
Those two mends are in the table above, but were not measured by themselves.

Prefetching a pull's values only as far as the second cache, 96 entries ahead, made a loop of random 32-byte reads from 480 MB
13 to 22% quicker on a Xeon. In the night on the EPYC it changed nothing (95.3, 114.3, 99.5 and 149.1 seconds for the first four rows),
so it was left out.

## The estimate

An entry that points at one of *n* things is taken to cost log₂ 2*n* bits, less 1.4 log₂ (row length) − 2.3 where that is
positive, and a vertex 12 bytes. On chung-lu, payments and geometric at 2e7 edges on 1, 2 and 4 nodes, that is between 1% under and
12% over. On chung-lu on 16 nodes it is 6% under. On chung-lu at 3e8 and payments at 1e8, which were not fitted, it is 1 to 15% over.
The build's peak there is between 8% under (on 16 nodes) and 36% over. It knows nothing of locality, so it is 30 to 70% over on the real graphs.
