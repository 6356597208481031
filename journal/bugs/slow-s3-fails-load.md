# A load fails over a slow link to S3

**State:** mended. **Found by** an independent test of size and slowness.

**How it showed.** 67 MB of Parquet, in row groups of a million rows, come at a steady 1 MB/s. After two minutes the load fails, with advice to check the endpoint and the credentials. Smaller row groups load (P61, P94, P98).

**Cause.** A column chunk is one request, for which `connect` in `crates/store/src/s3/bucket.rs` keeps its library's limit of 30 s. `Pinned::read` takes the timeout for an outage, and begins again at the first byte.

**Fix.** `crates/store/src/s3/silence.rs` limits only the time in which no byte of a request moves. A read goes on from its last byte with fresh patience, if the object's version is known.
Moving bytes also count as an answer from the bucket, so a read of over a minute is no longer taken for a mount that hangs.

**Test.** `tests/sandboxed/test_slow_s3_fails_load.py`, which failed before, and `an_answer_may_take_minutes_unless_it_stops`.

**Cost.** A server that trickles for ever is waited for, until the load is cancelled.

**Attempt to break it.** None yet.
