# Parquet inside the memory limit

Three ordinary files took a node past `--memory 100MiB`, for three reasons:

- DuckDB writes a column as **pages of up to 100 MiB**, and the decoder holds a page both compressed and not.
- With 125 columns from pyarrow, it holds **a dictionary and a page for each column**.
- One 20 kB string in a dictionary fills 20,000 rows, and batches were sized by **the stored bytes**.

| option | why not |
|---|---|
| count the decoder's memory, and refuse | DuckDB's default output would be refused by any small node |
| decompress to a scratch file and map it | needs a real file and the same streaming decompression, and mapped pages count as resident |
| rewrite a wide row group to scratch, a column at a time | decodes once, but needs disk for a whole row group on every thread. Not built |
| **hand the decoder its pages, a column at a time** | chosen |

Page headers are read first, so the need is known before anything is allocated. A large plain page is cut into small ones as it is
decompressed. The crates for Snappy and LZ4 decode only whole blocks, so about 130 lines stream those two. Decoders that do not fit together take
turns, and each is opened again at the row that it had reached. A dictionary's longest entry sizes its batches. What cannot be
divided is read if the process has room, one such decoder at a time, and is otherwise refused with the figure.

Peak resident memory of the fullest of three nodes, at `--memory 100MiB` in a debug build, is now 40, 41 and 36 MiB on those files.

## What it costs

CPU milliseconds on one thread, best of three, on a shared host, from a throwaway `--release` program that calls `Split::read` of
`32c87b2` and `Split::read_within`. Every value of every file was the same in both, at 512 and at 6 MiB.

| file | before | allowance of 512 MiB | 32 MiB | 6 MiB |
|---|---|---|---|---|
| 4e6 edges, pyarrow | 31 | 30 | 30 | 57 |
| 4e6 edges, DuckDB | 68 | 67 | 65 | 65 |
| 1e6 edges with string ids | 95 | 103 | 105 | 164 |
| 4e5 vertices of 8 columns, pyarrow | 55 | 53 | 51 | 112 |
| the same, DuckDB | 74 | 68 | 121 | 351 |
| the same, one Snappy page a column | 83 | 78 | 192 | **1,245** |
| 2e5 strings of 1 kB, DuckDB | 316 | 229 | 217 | 222 |
| 1e5 rows of 125 columns | 134 | 133 | 501 | **2,267** |
| one string 20,000 times | 628 | 49 | 49 | 49 |

With room it costs nothing. 6 MiB is the least that a thread is given, and there a wide table takes 17 times as long to decode, since
each page is decompressed once for each turn. If that ever matters, the scratch file above is the remedy.

## What is not bounded beforehand

A batch of delta-encoded or sliced strings is 32 rows whatever their length, and a Gzip or Brotli page that lies about its size
is inflated before the lie is seen. Only the process's counted budget stands behind those two.
