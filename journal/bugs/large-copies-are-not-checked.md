# A server that spoils large copies spoils or removes a table

**State:** mended. **Found by** a check of the faults that had no test.

**How it shows.** On an S3 server that changes only large objects as it copies them, damage outside the footer is published under `_SUCCESS`. Damage to the footer is seen, but a download has lost the earlier table by then.
The test's server is made to do this. SeaweedFS 4.18 [has spoilt copies](spoilt-copy-is-published.md) by itself.

**Cause.** Only a copy's footer is read back. [The trial before a table is touched](spoilt-copy-loses-earlier-table.md) copies a few bytes, and a download's copy then goes straight over the earlier file.

**Fix.** A table's largest file is copied once more inside its turn, the way that it will leave, and read back against its source before the earlier table is touched. If a copy into an upload spoils it, plain copies are tried.
Its published copy is read back too, before the marker. So a download is checked whole.

| other way | why not |
|---|---|
| Compare tags | A source that came in parts and its copy have different ones, and a server that spoils a copy may give it any |
| Read back every part of an export | All of its bytes would pass through the leader |

**Test.** `test_a_copy_that_is_spoilt_before_its_footer_is_not_published` and `test_a_server_that_spoils_only_large_copies_costs_no_earlier_table` in `python/tests/test_known_files.py`.

**Cost.** One more copy of one file of each table, which a download reads back twice and an export three times, with its source. Files under 64 KiB cost nothing.

**What is left.** Of an export's other parts only the footers are read, so a server that spoils pages at random can still go unnoticed.
