# An outage of S3 left multipart uploads open

**State:** mended while the process lives. **Found by** reading the code.

**How it showed.** The parts of a write that had failed stayed in the bucket, where they are paid for and no listing shows them.

**Cause.** The abort was tried once, during the outage that had failed the write. A copy's upload was not aborted at all unless its turn had recorded it.

**Fix.** Every upload that is given up is aborted by one function, which tries again in the background for about an hour. Nobody knows the id of one whose process has ended, or whose first answer was lost.
Those are left to the bucket's rule for incomplete uploads.

**Test.** `an_abort_that_meets_an_outage_is_repeated_until_it_is_served` in `crates/store/src/s3/upload.rs`.

**Cost.** None.

**Attempt to break it.** None yet.
