# A download to S3 fails over a slow link

**State:** open. **Found by** an independent test of size and slowness.

**How it shows.** `result --out s3://…` of 90 MB at a steady 2 MB/s begins again every 30 s. It fails after 336 s and 669 MB, with advice to check the endpoint and the credentials (P44, P98).

**Cause.** `Object::upload` in `crates/store/src/s3/object.rs` sends eight parts of 10 MiB at once, and each has the same 30 s as [a read](slow-s3-fails-load.md). So a table of over 80 MiB needs 2.8 MB/s.

**The fix to try.** Limit the time without progress, and repeat a part instead of the upload.

**Test.** `tests/sandboxed/test_slow_s3_never_takes_download.py`, which is expected to fail. It stops once the link has carried twice the table.
