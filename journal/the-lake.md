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

## What is left

- Equality deletes are refused. Iceberg's vectors in Puffin files, its default values and Delta's inline vectors are written but untested, since neither Python library writes them.
- Tests of Delta's vectors and column mapping, and of Iceberg's deletes by position, add those to the libraries' tables by hand.
- [One kind of failed commit](iceberg-commits.md#what-cannot-be-decided) cannot be told from a real one.
- All of a table's folder is listed, even if the filter keeps one day.
- With `--like`, a spec's table is read again whenever its `where` changes.
- The later tables' values of one column in one shard must fit in memory while they are joined.
- Nothing here has been timed.
