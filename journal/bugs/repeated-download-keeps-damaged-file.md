# A repeated download keeps a file that has been damaged

**State:** open. **Found by** an independent attempt to break the fixes.

**How it shows.** Something damages a downloaded file, and leaves its footer whole. The same `result --out` then says that it has written the rows, exits with 0, and leaves the file as it is (P44). `--replace` mends it.

**Cause.** [The job's own file stays](repeated-download-rewrites-adopted-file.md), on the word of its footer.

**The fix to try.** Compare its rows with the draft's, in any order. Their bytes or lengths cannot tell damage from another order. That has not been tried.

**Test.** `tests/sandboxed/test_repeated_download_keeps_damaged_file.py` is expected to fail.
