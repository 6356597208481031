# Columns on Arrow, and what stayed hand-written

Columns, bitmaps, filter kernels, time parsing and CSV were all written by hand, though Arrow and chrono were already linked.
Each was put beside its library. The figures come from a throwaway program that links the crates of `32c87b2` and the new ones,
built with `--release`: one thread, best of 15 runs on 32,768 rows. The host was shared and heavily loaded, so only figures in
one row compare. `cargo run --release -p phantom-io --example throughput` times the same operations in one tree.

## Columns: Arrow in memory, the old bytes on disk

A `Column` is now one of seven typed Arrow arrays. Building, taking, filtering, joining and slicing are Arrow's, and a Parquet
column of the right type is shared instead of copied. The stored form did not change, so old snapshots are read as they are.

| rows in a message, six columns | take, encode, decode: before, ns a row | after | bytes | as Arrow IPC |
|---|---|---|---|---|
| 8 | 134 | **330** | 321 | 1,088 |
| 256 | 42 | 48 | 7,017 | 13,440 |
| 8,192 | 39 | 38 | 221,289 | 411,200 |

IPC would nearly double the bytes, so the codec stays. The price of Arrow is about 260 ns for each column of each message,
which shows only when a chunk is cut among thousands of shards. The loader now builds the list of rows once for all columns;
what that wins back was not measured.

## Filters: Arrow's logic, our comparisons

`AND`, `OR`, `NOT` and `IS NULL` are Arrow's Kleene kernels. Its comparison kernels order floats by their bits, so `-0.0 < 0` and a
negative NaN is least, and they need both sides of one type. Comparisons are therefore closures under `BooleanArray::from_unary`.

| ns a row | before | plain closures | as kept |
|---|---|---|---|
| `risk >= 0.5` | 0.58 | 0.60 | 0.60 |
| `verified AND risk < 0.9` | 1.19 | 0.60 | 0.60 |
| `age IN (1, 50, 900)` | 1.80 | **5.49** | 1.83 |
| `country = 'GB'` (`arrow_ord::cmp::eq`: 4.10) | 2.40 | **4.23** | 2.29 |
| `country IN ('DE', 'FR', 'ES')` | 3.60 | **14.94** | 3.50 |
| `id IN` 140,000 ids | 141 | 29 | 30 |

The first guess, that Arrow's loops would be as fast for strings, was wrong. Comparing strings by their first word, and short lists
a pass at a time, came back in `ecb7911`; the plain closures are its parent.

## The parser went the other way

`sqlparser` makes a token and an expression of each item of a list, and the code that screened its input and converted its output
was as long as a parser. A list is now kept as its text until its column's type is known, and then as a sorted array.

| parse and check | `sqlparser` | by hand |
|---|---|---|
| 140,000 ids, 869 kB | 142 MB, 141 ms | 3.0 MB, 27 ms |
| 500,000 times `1`, 1 MB | 286 MB, 517 ms | 5.2 MB, 99 ms |

Two million random filters, a quarter of them mere runs of tokens, went through both. Each accepted the same 382,550 and selected
the same rows, and 868 more were refused only by the rule below. The new parser also takes `job.column`.

## Dates in text

`'2022/09/01' >= '2022-09-03'` is true letter by letter. Refusing every such comparison when a job is submitted would also refuse
ISO dates in Parquet strings, which are common and compare correctly. Sampling at load time would miss a late file in another
format. Comparing as times would silently differ from SQL. So each row is checked as it is compared, and the job fails only where
letters and calendar disagree or the value is no date. A filter can therefore pass one night and fail the next, but it is never wrong.

## Time: chrono

`2022-09-03 10:20:30` took 21 ns by hand, and takes 228 in chrono's general parser. Completing it to RFC 3339 for chrono's fast parser
took 50, which made a CSV file with a date and a timestamp 22% slower to read. Doing that on the stack, and searching with `memchr`,
won most of it back.

## CSV: the tokeniser stays, for its errors

| CPU ms, best of 20 runs | before | after | the `csv` crate, with no checks and no columns |
|---|---|---|---|
| 1e6 edges, 19-digit ids | 111 | 98 | 83 |
| 2e6 edges, 6-digit ids | 160 | 138 | 94 |
| 4e5 vertices, 8 columns | 185 | 189 | |
| the same, with strings in quotes | 183 | 195 | |

The `csv` crate is as fast or faster, but it never reports malformed quoting. `arrow-csv` is built on the same core, and was not run.

| text | the `csv` crate gives |
|---|---|
| `1,2,"open`, and two more rows | one row, with no error: **two edges are lost** |
| `1,"2"3,x` | the id `23` |
| `1,"",` | two empty fields, where one is NULL |
| `1, "a,b"` | three fields |
| `1   2`, separated by spaces | four fields |
