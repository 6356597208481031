# A small Parquet footer took gigabytes of the coordinator

**State.** mended.

**How it showed.** A file of 360 kB, whose one struct has a long name and 15,000 fields, took 2.9 GB of the coordinator.

**Cause.** The parser gives each column its own copy of the names above it, and some hundred bytes in each row group. The
allowance was eight times the stored size.

**Fix.** A footer is measured before it is parsed (`parquet/outline.rs`), and a schema that would take over 64 MiB is refused. The
coordinator parses only the schema, walks the row groups without keeping them, and surveys a table's heavy footers one at a time.
A node asks its budget for the measured size.

**Test.** `crates/io/tests/tables/parquet.rs`, `a_small_footer_that_would_be_vast_once_parsed_is_refused`. What is in
`crates/io/tests` was seen to fail with the readers of 9fc7536. The reproduction now says `held`.

**Cost.** A file of more than about 75,000 columns is refused. A footer of the full 100 MiB, with the largest schema, still takes
the coordinator somewhat more than the 128 MiB that the request is allowed.

**Attempt to break it.** Not yet made.
