# Long headers in many files took more of the coordinator than a request may

**State:** mended.

**How it showed.** 64 gzipped files of 1 MB in all, each with a header of 15 MiB, took the coordinator to 2.2 GB. More files would
have taken more, without a limit. A load's request may take 128 MiB.

**Cause.** A plan kept each file's own list of columns until all had been surveyed, and surveyed 16 files at once.

**Fix.** Each survey is at once folded into the earlier ones (`crates/io/src/tables/surveys.rs`). Text files with the same header
share one list, and a column is kept once for each form that it has. What is kept may take 40 MiB. A file with a long line, over
4,096 columns or a large footer is surveyed by itself. A limit on the sum alone was tried first, and left a peak of 650 MiB.

**Test.** `crates/io/tests/planning.rs` counts the heap's peak while hostile tables are planned. It replaces the expected failure, and
a test that 150 such files are refused: they now load. On a running cluster the 64 files add 65 MiB to the coordinator.

**Cost.** A table is refused if its distinct headers take over 40 MiB, as 140 different ones of 4,000 columns do. Heavy files are
surveyed one at a time, and the start of each is read twice.

**Attempt to break it.** Thirteen shapes of header, row and comment were loaded on a running cluster. A header of 15 million quotes
still added 183 MiB, since the search for the delimiter listed its pieces. That is mended, and is a case of the test, which failed
with it. The others added at most 98 MiB. Of 150 random tables of up to 40 files, with columns in different orders, in text with and without
headers and in Parquet, 141 had every value in its own column, and 9 were refused for a missing header.
