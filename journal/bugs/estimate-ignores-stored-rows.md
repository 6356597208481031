# `estimate` leaves out the stored rows that jobs read

**State:** mended.

**How it showed.** An independent test of memory and progress found it. Payments had 30 rows for each pair of accounts. Under the `--memory` that `estimate --jobs` gave,
jobs that read those rows were refused, and needed up to several times as much.

**Cause.** `estimate_on` in `crates/coordinator/src/sizing.rs` sizes the jobs as parsed. Admission first sets their `rows_per_hundred_edges` and `reads_stored_rows` from
the snapshot.

**Fix.** `sizing::fit` tells a job of its snapshot, for the queue and for `estimate` alike.

**Test.** `tests/sandboxed/test_estimate_ignores_stored_rows.py`. The reproduction says `held`.

**Cost.** None.

**Attempt to break it.** An independent test tried five jobs at the estimated limit, and found nothing.
