# A file that S3 spoilt in a copy was published

**State:** mended.

**Found by** an independent test of the clients.

**How it showed.** In 4 of about 160 exports to SeaweedFS 4.18, `_SUCCESS` covered one part that could not be read. The server's copy had changed its bytes.

**Cause.** Nothing looked at a file after it was copied.

**Fix.** Each new file's footer is read before the marker is written. One that has lost it is removed, and the command tries again. Damage that spares the footer is not seen.

**Test.** `test_a_file_that_the_server_spoils_in_a_copy_is_written_again` in `python/tests/test_s3_late.py`.

**Cost.** Two more small requests for each file in S3.

**Attempt to break it.** None yet.
