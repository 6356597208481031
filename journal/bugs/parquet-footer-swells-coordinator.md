# A small Parquet footer took gigabytes of the coordinator

**State:** mended.

**How it showed.** A file of 360 kB, whose one struct has a long name and 15,000 fields, took 2.9 GB of the coordinator.

**Cause.** The parser gives each column its own copy of the names above it, and some hundred bytes in each row group. The
allowance was eight times the stored size.

**Fix.** A footer is measured before it is parsed (`parquet/outline.rs`), and a schema that would take over 64 MiB is refused. The
coordinator parses only the schema, walks the row groups without keeping them, and surveys a table's heavy footers one at a time.
A node asks its budget for the measured size.

**Test.** `crates/io/tests/tables/parquet.rs`, `a_small_footer_that_would_be_vast_once_parsed_is_refused`. What is in
`crates/io/tests` was seen to fail with the readers of 9fc7536. The reproduction now says `held`.

**Cost.** A file of more than about 75,000 columns is refused, and one with a footer of over 44 MiB may have fewer.

**Attempt to break it.** Files of pyarrow, DuckDB, Polars, pandas, fastparquet and Spark all still load, among them empty ones,
nested ones, and those with 1,000 row groups or 3,000 columns. A large footer could still pass the request's 128 MiB, by its
schema or by the copy of one long string. Strings are now passed over in place, and a footer and its schema may take 108 MiB
together (`a_large_footer_leaves_less_room_for_its_schema`, which failed before). Five crafted footers of 50 to 99 MiB then took a
coordinator from 50 MiB to at most 183, when they were loaded one after another.
