# Spark's dynamic overwrite was refused

**State:** mended.

**Found by** an independent attempt to break the fixes to input.

**How it showed.** A sound table was called a failed append after each nightly write. No release had this.

**Cause.** That mode does not renew `_SUCCESS`, which the [check for failed appends](damaged-input-loads-silently.md) went by.

**Fix.** A late job is doubted only in a folder that it shares with an earlier one, however that is named.

**Test.** `crates/tables/tests/tables/damage.rs`.

**Cost.** A failed append that cleaned up and wrote only new partitions looks the same, and still loads.

**Attempt to break it.** None yet.
