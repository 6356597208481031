# An upload that had just ended failed the publisher that took over

**State:** mended.

**Found by** a test that failed once on a busy host.

**How it showed.** A download failed with "there is no such object or folder" while it ended another's turn in S3.

**Cause.** That turn's publisher had removed its record of an upload after it was listed. This was allowed for, but only a disk's error counted as a missing file.

**Fix.** S3's does too.

**Test.** `a_record_may_go_between_its_listing_and_its_abort` in `crates/publish/src/turn/uploads.rs`.

**Cost.** None.

**Attempt to break it.** None yet.
