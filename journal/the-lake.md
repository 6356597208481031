# Delta, Iceberg, and graphs of several tables

## The problem

Users' rows lie in Delta or Iceberg tables, and in more than one. Each night someone had to copy them out to plain Parquet, with a union and a join.

## Who reads the data files

| | for | against |
|---|---|---|
| each crate's own scan | Equality deletes come with it | No bound on memory, no splits, another way to S3 that knows nothing of roots or outages, and every property decoded |
| **the crates read the log, and our reader the files** | All that holds for plain Parquet holds here, including `--like` and [columns that stay in their pages](wide-tables.md) | We apply deletes and names ourselves |

Only the second was built. A log adds three things to a file: its columns' present names, values for those that it lacks, and deleted rows.
They are part of the split, and so of its identity. A deletion vector changes a file's rows and not its size or time, and `--like` would otherwise keep the deleted ones.
A plan has only the place of each vector, since all of them together can be gigabytes.

Delta's kernel is given an engine of our own, of about 200 lines. Its default engine has a runtime and a client of its own. The price is the kernel's
internal interface, so its version is pinned. The crates are heavy: the kernel turns on every cloud of `object_store`, and with them `aws-lc`, and `iceberg` brings
an older Arrow beside ours. The kernel also turns on the logger's colours, which filled our log files with escape codes until they were turned off by name.

**A wrong guess.** Stored pages were looked up by their column's name, so a renamed column was reported as damaged. They are now read by position.

## Joining vertex tables

A join at load would decode and shuffle every column again. Instead each table's rows go their own way, and a shard notes which are not the first of their vertex.
Whoever reshapes a column sets those aside, and puts their values into the chunks. The load must still refuse two values for one cell, so the ids travel with a bit
for their table, and one for each column that several tables have.

## Against the libraries' own reading

Seventeen kinds of value as columns and as partitions under every transform, with filters on each, and twenty or more steps in a table's life under each setting that
`deltalake` 1.8 and `pyiceberg` 0.12 can write, each loaded `--like` the last. These differed:

| | what Phantom did | why |
|---|---|---|
| An Iceberg partition named `pay day` | **`--edge-where` silently lost all its files** | Writers respell the name for Avro, and the `iceberg` crate gives NULL for a field that it does not find. Manifests are now read with the Avro crate itself, by position |
| A Delta partition of 32-bit floats | **0.1 for 0.10000000149** | The log's text was read in 64 bits |
| A manifest cut between two blocks | **lost those files** | Avro has no end mark. The list's counts are now compared |
| A partition named `länd`, one of UUIDs or of times before 1970, one whose column was dropped, a column added with a default | refused the table | The crates are stricter than the writers, or wrong |
| `file://`, as catalogues spell a path | refused | |

The first test of odd names passed, because its filter also kept NULL. `READERS_VERSION` stays, since each mend changes the plan's files or entries wherever it changes rows.
An empty string in a Delta partition is NULL, as the protocol and `to_pyarrow_table` have it, though `deltalake`'s SQL gives the string.

**Equality deletes** become row numbers before a split is read: its key columns are read once more, against as many deleted keys as fit in half of its allowance.
So the reader knows one kind of delete, and memory is bounded. Filtering the rows as they pass would spare that reading, but needs all keys at once.
Ten tables that Iceberg's Java library 1.12 wrote, in formats 2 and 3, with equality deletes by three keys beside deletes by position or vectors, gave the rows that it reads itself.

## What is left

- Each split reads all the equality deletes that concern it.
- Manifests compressed with bzip2, which only pyiceberg offers, are refused.
- Iceberg's vectors in Puffin files and Delta's inline vectors are written by `python/tests/test_deletion_vectors.py` itself, since neither Python library writes them.
- Tests of Delta's vectors and column mapping, and of Iceberg's deletes, add those to the libraries' tables by hand.
- [One kind of failed commit](iceberg-commits.md#what-cannot-be-decided) cannot be told from a real one.
- All of a table's folder is listed, even if the filter keeps one day.
- With `--like`, a spec's table is read again whenever its `where` changes.
- The later tables' values of one column in one shard must fit in memory while they are joined.
- Only small tables have been timed. On ed4ce26a, 3,000 partitions of ten rows loaded in 2 s as Hive folders, Delta or Iceberg, and thirty of them in 0.2 to 0.4 s.
