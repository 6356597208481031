# Machines that returned failed the load of their own snapshot

**State:** mended.

**Found by:** an independent test of copies and outages.

**How it showed:** Two partners came back while the same snapshot was being loaded again. The load failed with "exists", and so
did its batch.

**Cause:** The commit did not ask whether the snapshot that had returned was the same.

**Fix:** The commit uses the same check as the start. If the old snapshot is durable again, the load ends as a repeat and its jobs
run there. Otherwise the new one replaces it.

**Test:** `a_snapshot_that_returns_while_the_same_is_loaded_fails_neither_that_load_nor_its_batch` in
`crates/coordinator/src/cluster/tests/away.rs`. It was seen to fail before the fix.

**Cost:** Jobs that had begun during the load start again.

**Attempt to break it.** It was among [the fixes to requests](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
