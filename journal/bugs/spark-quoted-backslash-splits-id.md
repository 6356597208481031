# A quoted backslash in Spark's CSV was doubled

**State:** mended.

**Found by** an independent test of the connectors.

**How it showed.** `CN=Smith\, John` in Spark's CSV and in Parquet became two vertices.

**Cause.** A quoted `\\` was [doubted](spark-csv-parts-split-an-id.md) only once some file had shown `\"`.

**Fix.** It is also doubted in a table that has a file which is named as Spark's are, unless `--escape` is given or the field has a doubled quote. The name cannot settle it, since Spark is often told to write RFC 4180.
A file that has been renamed shows nothing, and is read as RFC 4180 has it.

**Test.** `sparks_name_for_a_file_puts_its_backslashes_in_doubt` in `crates/tables/tests/tables/disagreements.rs`.

**Cost.** Such a table needs `--escape` if a column that is read has a quoted `\\`. Its text is searched for backslashes.

**Attempt to break it.** It found that `--escape '\'` then took a backslash from `\\server\share`, which Spark does not quote. In a `.csv` file with such a name a given escape now counts only within quotes.
