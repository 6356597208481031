# A download to S3 fails over a slow link

**State:** mended. **Found by** an independent test of size and slowness.

**How it showed.** `result --out s3://…` of 90 MB at a steady 2 MB/s begins again every 30 s. It fails after 336 s and 669 MB, with advice to check the endpoint and the credentials (P44, P98).

**Cause.** `Object::upload` in `crates/store/src/s3/object.rs` sends eight parts of 10 MiB at once, and each has the same 30 s as [a read](slow-s3-fails-load.md). So a table of over 80 MiB needs 2.8 MB/s.

**Fix.** An upload is watched as it leaves, in pieces of 64 KiB. The library shows nothing of that, so uploads have an HTTP client of their own with the same settings for proxies. A download tries each part three times.
The end of a part may wait unseen in buffers, so each upload that is given up doubles the patience for the next, up to two minutes. TCP still finds a dead link in 30 s. An export's limit of five minutes for one call now holds only if its destination is silent.

Parts were always 10 MiB and S3 takes 10,000, so a download of over 105 GB had to fail. They now grow with the file. That was found by reading, and no such download was run.

**Test.** `tests/sandboxed/test_slow_s3_never_takes_download.py`, which failed before, `an_upload_may_take_minutes`, `an_upload_that_gets_no_answer_is_given_up` and `a_file_as_large_as_s3_takes_fits_in_its_parts`.

**Cost.** A download to a server that takes parts and never answers fails some minutes later than before.

**Attempt to break it.** None yet.
