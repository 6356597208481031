# A table of thousands of columns passed `--memory` before its load was refused

**State:** mended.

**How it showed.** Loads of tables with 8,000 to 40,000 columns took nodes over their limit, and only then failed for the lack of memory.

**Cause.** Nothing looked at the limit between one column and the next. Such a table's pieces have a few bytes each, and queues and batches
counted only those bytes.

**Fix.** Each loop over the columns stops at the limit. Queues, batches and the Parquet reader count what a piece, a blob or a decoder takes
apart from its bytes. An upload syncs 16,384 blobs at most with one request.

**Test.** `tests/cluster/memory.rs`, `a_table_of_very_many_columns_is_loaded_or_refused_within_the_limit`. With faf19f1 a node passed its limit.

**Cost.** An upload of more blobs than that takes several syncs on each node. A wide table still needs about 10 KiB of each node for a column.

**Attempt to break it.** Text and Parquet of 8,000, 20,000 and 40,000 columns, and 8,000 decimals, were loaded under 64, 112 and 256 MiB, on 1, 8 and 4
threads. In none of the 21 loads did a node reach its limit. Six succeeded, and a filter on their first and last columns was right. The others were
refused for memory.
