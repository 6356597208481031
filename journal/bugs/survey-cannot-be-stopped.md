# A user's sparse files kept the coordinator's processors busy for hours

**State:** mended.

**How it showed.** Sixteen files of a few rows, each extended to 4 TiB, took five cores of the leader until it was restarted. The load was not listed and could not be
cancelled (P49).

**Cause.** A sample looked for the next line break however far away that was, an error counted the lines from the file's start, and there was no bound on the blank lines
before the first row.

**Fix.** A survey gives up on a line, or on finding a first row, after 16 MiB. A sample counts no lines. A survey still cannot be cancelled, but what it reads of each
file is bounded.

**Test.** `a_plan_reads_little_of_a_file_that_is_vast_and_empty` in `crates/io/tests/tables/guesses.rs`, which failed before.

**Cost.** A file with over 16 MiB of comments before its first row is refused.

**Attempt to break it.** With the first case, the coordinator is idle afterwards and other loads take 0.2 s. The bound is for each file, so very many links to one
slow file still cost their sum. Two new costs of a listing were found and mended: [links to partitions](lake-table-behind-links.md) and [records of
commits](table-marks-missed.md).
