# A load fails over a slow link to S3

**State:** open. **Found by** an independent test of size and slowness.

**How it shows.** 67 MB of Parquet, in row groups of a million rows, come at a steady 1 MB/s. After two minutes the load fails, with advice to check the endpoint and the credentials. Smaller row groups load (P61, P94, P98).

**Cause.** A column chunk is one request, for which `connect` in `crates/store/src/s3/bucket.rs` keeps its library's limit of 30 s. `Pinned::read` takes the timeout for an outage, and begins again at the first byte.

**The fix to try.** Limit silence instead of the whole request, go on from the last byte, and count patience from the last progress.

**Test.** `tests/sandboxed/test_slow_s3_fails_load.py`, which is expected to fail. It stops once the link has carried twice the file.
