# Valid tables with rarer types and codecs were refused

**State:** mended.

**Found by** an independent test of the connectors.

**How it showed.** These failed: a Delta partition widened from dates to times, Iceberg's binary defaults, `unknown` and `geometry` columns, equality deletes by a wide decimal, bzip2 manifests, and DuckDB's delta-encoded integers of 32 bits.

**Cause.** Delta's kernel parsed partitions that nobody asked it for. Defaults were kept as text. The Iceberg crate lacks those types. Such keys were compared as int64s. The codec was not built in. DuckDB's differences take 33 bits.

**Fix.** The kernel is asked for no partition. Defaults are bytes. Columns of the new types are left out, as lists are. Whole decimals are compared by their digits. The codec is built in. Such integers are decoded in 64 bits (`parquet/wide_deltas.rs`).

**Test.** One for each in `python/tests/test_lake_types.py`.

**Cost.** Two more crates.

**Attempt to break it.** An independent test tried delta-encoded integers and delta-rs's partitions, comparing only counts, and found nothing.
