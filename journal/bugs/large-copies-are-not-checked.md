# A server that spoils large copies spoils or removes a table

**State:** open. **Found by** a check of the faults that had no test.

**How it shows.** On an S3 server that changes only large objects as it copies them, damage outside the footer is published under `_SUCCESS`. Damage to the footer is seen, but a download has lost the earlier table by then.
The test's server is made to do this. SeaweedFS 4.18 [has spoilt copies](spoilt-copy-is-published.md) by itself.

**Cause.** Only a copy's footer is read back. [The trial before a table is touched](spoilt-copy-loses-earlier-table.md) copies a few bytes, and a download's copy then goes straight over the earlier file.

**The fix to try.** Compare each copy's checksum with its source's, and make the trial with the first real file.

**Test.** `test_a_copy_that_is_spoilt_before_its_footer_is_not_published` and `test_a_server_that_spoils_only_large_copies_costs_no_earlier_table` in `python/tests/test_known_files.py` are expected to fail.
