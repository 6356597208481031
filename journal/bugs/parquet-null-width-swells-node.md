# Wide NULLs in a Parquet file took a node past its limit

**State:** mended.

**How it showed.** A file of 574 bytes, with 40 NULLs in a column that declares 512 MiB a value, took a node to 530 MiB under a
limit of 128.

**Cause.** The decoder pads each NULL to the declared length, and the budget was asked only for pages.

**Fix.** A column's need for memory includes a few rows at their declared width, so the load is refused with the figure before
anything is decoded (`parquet/layout.rs`).

**Test.** `tests/cluster/large_values.rs` has such a file among those that must be refused. It failed with the check taken out.
The reproduction now says `held`.

**Cost.** None known.

**Attempt to break it.** Widths from 1 MiB to 2 GiB, in up to 200 columns and 3,000 rows, with and without a dictionary, were
loaded or refused at once. No node passed 53 MiB of its 128.
