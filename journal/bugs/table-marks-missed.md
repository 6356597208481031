# Some tables with a log, and some unfinished writes, were not recognised

**State:** mended.

**How it showed.** Each of these loaded deleted or partial rows with no warning (P61): the data of an Iceberg table in S3 after about 500 commits; a partition beside
`.spark-staging-`, in S3 or among over 1,000 others; Hive's `base_` folders and its drafts; files that Databricks had replaced but not yet vacuumed; and files that were
still being copied, such as `b.csv.partial`. Where S3 had both an object and a folder of one name, only the folder was read.

**Cause.** Only the first 1,000 names of a folder were looked at, and in S3 only the last part of each key. The other marks were unknown.

**Fix.** Iceberg and Paimon are known by their manifests too, which are most of those names. Drafts are looked for among all names, and in S3 by their prefix. The other
marks are refused, and Databricks' records of commits are read. The layouts were made by hand, from those programs' documents.

**Test.** The last four tests in `crates/io/tests/tables/folders.rs`, and the last two in `python/tests/test_s3.py`, which failed before.

**Cost.** In S3, one more request for each path, three for each level of partitions, and one for each record of a commit. A finished file whose name ends in `.tmp` must
be named by itself, or renamed.

**Attempt to break it.** The first cases are refused on a cluster. Finished tables and partitions from Spark, PyArrow, Polars and DuckDB load as before, on a disk
and in S3. Three things were found and mended, each with a test in `folders.rs` that failed before. A record of a commit was read before it was known to lie in the
user's roots, so an error could tell something of one outside. One of 16 MB took 220 MB of the coordinator's memory; a record with 262,144 commas or more is now
refused. And `base_2026001_edges.csv` was taken for Hive's. A `.hive-staging` folder that a finished job has left behind is refused too, until it is removed.
