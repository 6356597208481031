# A plain HTTP caller's late try brings back a removed batch

**State:** open.

**How it showed.** An independent test of requests found it. A caller sent `POST /v1/batches` with a `key` and an `Idempotency-Key`, submitted 300 other batches, and
removed the first one's job. A late copy of the first request then ran the batch again.

**Cause.** Receipts are kept for 256 submissions. `check_is_new` in `crates/coordinator/src/tables/receipts.rs` takes a try without a receipt for new, unless it has the
optional header `Phantom-Moment`.

**The fix to try.** Remember the keys of removed batches for a set time. Requiring the header would also end it, but would break callers that follow the manual.

**Test.** `tests/sandboxed/test_plain_http_retry_acts_twice.py` is expected to fail.
