# Wide results filled the disks within their quota

**State:** mended.

**Found by:** an independent test of access and quotas.

**How it showed:** Results with 32 values left the disks 99% full, while `stored_bytes` counted 4 MiB of 160.

**Cause:** A row counted as 8 bytes, whatever its columns.

**Fix:** The nodes report the bytes of each answer, and those count. Results of earlier releases still count at 8 bytes a row.

**Test:** `a_result_counts_at_the_bytes_that_its_nodes_stored` in `crates/coordinator/src/cluster/tests/shares.rs`. It was written
with the fix, and was not seen to fail without it.

**Cost:** A field in each answer, on the wire and in the catalogue.

**Attempt to break it.** It was among [the fixes to requests](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
