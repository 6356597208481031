# Long headers in many files take more of the coordinator than a request may

**State:** open.

**How it showed.** 64 gzipped files of 1 MB in all, each with a header of 15 MiB, took the coordinator to 2.2 GB. More files would
have taken more, without a limit. A load's request may take 128 MiB.

**Cause.** A plan keeps each file's own list of columns until all have been surveyed, and surveys 16 files at once.

**What was tried.** The lists of a table's files may now take 256 MiB beyond 64 KiB for each, and a load that needs more is
refused (`small_files_whose_headers_would_be_vast_together_are_refused`, which failed without the limit). The same files are now
refused at a peak of 650 MiB. A lower limit would refuse real tables of a thousand columns in a thousand files, so what is left
needs the files to share their lists.

**Test.** `crates/io/tests/tables/folders.rs`, `headers_that_would_take_more_than_a_request_may_are_refused`, which is expected to
fail.
