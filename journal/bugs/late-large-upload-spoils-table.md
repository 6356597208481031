# A download of over 5 GB could end after its turn had

**State:** mended.

**Found by** the work on [late calls to S3](late-s3-call-spoils-table.md).

**How it showed.** Its last request could replace a later batch's table.

**Cause.** It is too large to copy, so it is uploaded to its final name, and that upload was not recorded in its turn.

**Fix.** It is, so whoever ends the turn aborts it. A server that cannot abort uploads has no call that stops a late write.

**Test.** `a_download_that_is_too_large_to_copy_ends_with_its_turn` in `crates/publish/src/tests/rule.rs`.

**Cost.** Four more requests.

**Attempt to break it.** None yet.

**Why no fix is left where uploads cannot be aborted.** A write that has been sent can then be neither stopped nor seen. An export's parts are safe even so from being overwritten, since no later table has their names. But a late part can join that table, and `_SUCCESS` and `result.parquet` must keep their names.
Waiting bounds nothing, and refusing such servers would stop every export there.
