# `edges --latest` loses its order well before 4 MiB

**State:** mended. **Found by** an independent test of 0.2.0.

**How it shows.** The manual promises order of time for up to 4 MiB of rows, and the newest first with `--latest`. With four integer columns, 60,000 rows come in order, and 70,000, which are 2.2 MB, do not. The rows themselves are right.

**Cause.** `read_page` in `crates/node/src/edges/mod.rs` sorts only an answer of one page, and sizes a page at 16 bytes a value. The client joins the pages as they come.

**Fix.** A page names its column of times, and the client sorts what it has joined with the comparison that nodes use.

**Test.** `test_the_latest_rows_come_newest_first_up_to_four_mebibytes` in `python/tests/test_known_jobs.py`.

**Cost.** One sort in the client, of answers that take several pages.
