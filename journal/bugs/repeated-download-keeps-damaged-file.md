# A repeated download keeps a file that has been damaged

**State:** mended. **Found by** an independent attempt to break the fixes.

**How it shows.** Something damages a downloaded file, and leaves its footer whole. The same `result --out` then says that it has written the rows, exits with 0, and leaves the file as it is (P44). `--replace` mends it.

**Cause.** [The job's own file stays](repeated-download-rewrites-adopted-file.md), on the word of its footer.

**Fix.** The footer has a checksum of the pages. A repeat reads the file that it would keep, and on a mismatch fails and names `--replace`.

It is not compared with the new draft, since a job that was run again may differ in its floats' last bits, and its repeat would then have failed for no damage.

**Test.** `a_repeated_download_keeps_no_damaged_file`, and `tests/sandboxed/test_repeated_download_keeps_damaged_file.py`, which was expected to fail.
`a_repeated_download_changes_no_file_unasked` made "the same table in other bytes" by putting zeros before a file, which is damage. It now writes a sound file of another length.

**Files without a checksum,** as 32410fc1 wrote them, are held against the draft's. If their pages differ the command fails and names `--replace`, though the file may be sound: decoding it would not show a changed value.
`test_a_damaged_download_without_a_checksum_is_not_kept` in `python/tests/test_known_files.py` shows it.
