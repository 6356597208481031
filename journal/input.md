# Reading input, and filters

Times are from `cargo run --release -p phantom-io --example throughput`: one thread, best of three, files in
the page cache, on a 32-core AMD EPYC that was busy with other work. They are good to about a factor of two: the
two runs below differ that much on code that had not changed.

| ns a row | first run | at `fed54c9` |
|---|---|---|
| read edges, Parquet (Snappy) | 2.8 | 3.8 |
| read edges, CSV (19-digit ids) | 108 | 110 |
| read vertices, Parquet, 256 bytes of padding | 92 | 242 |
| `risk >= 0.5` | 0.2 | 0.3 |
| `country IN ('DE', 'FR', 'ES')` | 2.1 | 1.7 |
| `kind <> 'merchant'` | **11.0** | **1.6** |

Parquet costs the standard night under half a core-second for its edges, so it was left alone. CSV is thirty times
slower, but is read by every thread of every node; it has not been tuned.

Text filters compare one word a row: a string's first seven bytes and its length. At first that applied only to
literals of up to seven bytes, and `'merchant'`, which has eight, fell back to a search for each row. Longer literals
now use the word too, and check only the rows that match it.

## A damaged Parquet file can panic its decoder

Release builds began with `panic = "abort"`, so that a broken invariant ends a node. That is safe only if no input can
cause a panic. `no_damaged_byte_panics` flips bits in every byte of two small files: of 9,670 damaged files, 3,632 were
refused, **and 2 of those by a panic** inside `parquet` 60.3. A user's file could have ended a node, and
then the next node to be given it.

| option | why not |
|---|---|
| validate before decoding | a second decoder, which must know each assumption of the first |
| decode in a child process | every edge would cross a pipe |
| keep `abort`, and park the panicking thread in a hook | leaks a thread and its buffers for each bad file |
| **unwind, with a hook that aborts everywhere but inside the decoder** | chosen. What unwinding tables cost was not measured |

The other 6,038 files were read without complaint. Some of the flips are in bytes that nothing reads, and the others
change values, which nothing can notice without page checksums. Checksums are verified where the writer added them.

## Types in text: a sample, and then an error

Every split must agree on a column's type before any is read. Scanning everything first would read the input twice,
and letting each split widen the type would make the snapshot's schema a distributed agreement. So the plan reads a
table of up to 32 MB whole, and 16 places in each file of a larger one. A value that the sample missed fails the load with its
line and the flag that settles it. It is never coerced.

Ids are the exception to "the narrowest type that fits". By that rule one corrupt line among a million integers turns every id
into a string, and the load *succeeds*. Ids go by majority instead, so the line is reported.

A split starts at a line break, which is wrong if that break is inside quotes. If the sample shows such a field, the file is one
split. If it misses one that straddles a boundary, the split before it sees its record run over and fails the load,
so the rows that the next split invented are never committed.

## Filters: `sqlparser`, behind a screen

(`sqlparser` was [later replaced](arrow-columns.md#the-parser-went-the-other-way).)

The parser has a recursion limit, but `a = 1 = 1 = …` parses in a loop to a tree as deep as it is long, and dropping that
tree recurses. So tokens are screened first: only the filter language passes, with at most 2,000 operators. The same
pass quotes every name, because `user` and `date` are likely columns and SQL keywords. The test runs seven absurd shapes, up to two million
deep, on a 1 MiB stack.

Casting an int64 to a float makes 2^53 + 1 equal 2^53, and casting row by row to something wider would not
vectorise. Instead the *literal* is moved, once, to the nearest value of the column's type, and the direction in which it
moved decides what a tie means.

## The rules for input that some machines cannot read

To compare machines' own copies, each node first hashes all of every file that it reads any of, and one node hashes them all.

Others read for a machine only while no more than half of the machines are affected. They do so twice at most once the failed attempts have taken 30 s, unless others were reading meanwhile.
Beyond that an error fails the load, and a mount that hangs is waited for. Each load finds this out for itself.

A load that waits for a mount yields its memory to any work that wants it, and is tried again after 30 s. The first time, it does so after 10 s without an answer if it has no rows yet, and after 20 s if it has.
From then on it keeps its place until the mount has not answered for a minute. So a mount that is only slow fails no load.
