# A passing fault let a folder of a Delta table be loaded as plain files

**State:** mended.

**How it showed.** By reading, and then against a server that answered one listing with `SlowDown`. A partition of a Delta table was loaded without a word, although its files may hold deleted rows.
The drafts of a write that is under way are looked for in the same way.

**Cause.** Any error in looking at the folders above the input was taken to mean that nothing was there.

**Fix.** Only a folder that is missing or may not be read counts as empty (`io/src/tables/lake.rs`). An outage of S3 is [waited out](short-s3-outage-fails-load.md), and any other fault fails the load.

**Test.** `test_a_busy_server_does_not_hide_what_lies_around_the_input` in `python/tests/test_s3.py`, which failed before.
`a_disks_error_above_the_input_does_not_hide_the_table_around_it`, in `tests/cluster/bad_input.rs`, has a disk fail to open or to list the log. Without the fix the partition was read.

**Cost.** A load fails if a folder above it has a `metadata`, a `manifest` or a log that gives an I/O error.

**Attempt to break it.** By reading only, for errors that an ordinary folder gives and that would now fail a load. None was found.
