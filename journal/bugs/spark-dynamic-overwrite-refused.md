# Spark's dynamic overwrite was refused

**State:** mended.

**Found by** an independent attempt to break the fixes to input.

**How it showed.** A sound table was called a failed append after each nightly write. No release had this.

**Cause.** That mode does not renew `_SUCCESS`, which the [check for failed appends](damaged-input-loads-silently.md) went by.

**Fix.** A late job is not doubted in a partition that was moved into place whole.

**Test.** `crates/tables/tests/tables/damage.rs`.

**Cost.** In S3 [a failed append looks the same](failed-append-loads-through-glob.md), so such a table needs `--allow-unmarked` there.

**Attempt to break it.** None yet.
