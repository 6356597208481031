# Reading text many rows at a time

## The problem

The text reader took about as long as DuckDB for two integers a row, and twice as long for strings or a wide table. For each line it searched for the
end, copied the line, searched again for delimiters, and then passed each field through every rule. A search of 16 bytes costs what one of 64 does, and
a loop over 7 or 8 digits mispredicts.

## The design

`csv/plain.rs` marks delimiters, line ends and quotes in 64 bytes at once, and finds what is within quotes by a prefix XOR. It stops at the first
row that has anything unusual, and leaves that to the reader of single records, so every rule and refusal still lives in one place. The
rows before it are converted a column at a time. A property test reads the same fields with LF and with CR, which is never plain, and compares.

## Figures

Nanoseconds a row on one thread, least and most of three runs, on a host that other work kept busy. Phantom is
`cargo run --release -p phantom-tables --example read`, with glibc's thresholds set as a node sets them (trim at 4 MiB, map from 2 MiB). It
leaves out planning, which samples 32 MB in about 0.2 s, as before. DuckDB 2.0.1 wrote the files, and its figure is processor time for `count` of the
same columns, or in Parquet `bit_xor(hash(…))`, which favours Phantom a little. Ids are random below 3e7.

| file | rows | before | now | DuckDB |
|---|---|---|---|---|
| two integers | 1e7 | 77 to 203 | 30 to 32 | 80 to 100 |
| the same, between spaces | 1e7 | 74 to 96 | 29 to 31 | 75 to 89 |
| the same, in gzip | 1e7 | 167 to 197 | 81 to 91 | 167 to 192 |
| two integers of four columns | 4e6 | 86 to 102 | 41 to 58 | 136 to 152 |
| two strings | 5e6 | 118 to 194 | 45 to 76 | 81 to 98 |
| two strings in quotes | 5e6 | 139 to 178 | 54 to 66 | 93 to 101 |
| vertices, eight columns of all kinds | 2e6 | 657 to 693 | 325 to 345 | 336 to 453 |
| Parquet, two integers | 1e7 | 16 | 15 to 20 | 14 |
| Parquet, two strings | 5e6 | 48 to 49 | 47 to 50 | 65 to 71 |
| Parquet, the vertices | 2e6 | 107 to 120 | 111 to 129 | 65 to 72 |

## What each step gave

- Cutting many rows at once, with integers read eight digits at a time and a short way for `YYYY-MM-DD hh:mm:ss`: integers from about 100 to 37, strings
  from 130 to 85, the vertices from 640 to 300.
- Passing text that cannot be a word for NULL straight to its column: strings from about 100 to 60. The same for short floats gave nothing that the noise did not hide.
- Masks from a table instead of a shift, and integers gathered in a plain vector: from 44 to 39 on a busy core.
- **Lost:** copying each integer's last 24 bytes to a padded window, so that a run's first rows need no path of their own, took 34 to 46.

## What is left

Parquet was not changed. Three quarters of the time for integers is Snappy. The vertices take 65 when glibc keeps 64 MiB, so their gap is all page faults: a row
group's pages are freed with its split and given back to the kernel. A pool of page buffers would close it, but would hold memory that the
limit counts as free, and a graph has one vertex for some twenty edges.
