# A repeated load took a corrected file for unchanged

**State:** mended.

**Found by** an independent check of the known issues.

**How it showed.** A corrected file had the size and time of the faulty one. `load` succeeded at once, and jobs answered from the
faulty rows.

**Cause.** A snapshot's fingerprint has only paths, sizes and times.

**Fix.** Snapshots and batches keep a proof beside it: that of each file, and a hash of their bytes if the input is small or the
nodes hash their copies anyway. A repeat, a rerun and the jobs of a lost snapshot need one of the two to match.

**Test.** `crates/coordinator/src/cluster/tests/proofs.rs`, and `crates/ingest/tests/load/copies.rs`.

**Cost.** A plan reads all of an input of up to 32 MiB, and so does that of a repeat whose leader has another copy. A larger input
that was not hashed is refused as a repeat once it has been copied or unpacked again.

**Attempt to break it.** It was among [the fixes to input](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
