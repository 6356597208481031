# A plain HTTP caller's late try brings back a removed batch

**State:** mended.

**How it showed.** An independent test of requests found it. A caller sent `POST /v1/batches` with a `key` and an `Idempotency-Key`, submitted 300 other batches, and
removed the first one's job. A late copy of the first request then ran the batch again.

**Cause.** Receipts are kept for 256 submissions. `check_is_new` in `crates/coordinator/src/tables/receipts.rs` takes a try without a receipt for new, unless it has the
optional header `Phantom-Moment`.

**Fix.** The receipt of a submission without that header is filed under its batch, where no other submission pushes it out. When the batch is removed, it joins those of the caller's removed batches.

**Test.** `a_try_that_quotes_no_clock_brings_no_removed_batch_back_however_many_were_submitted_since` in `crates/coordinator/src/cluster/tests/late_tries.rs`.

**Cost.** Receipts have two more subjects. They are still bounded: without the header, a try is new after a day, or after 256 further removed batches (4,096 within 20 minutes).

**Attempt to break it.** None yet.
