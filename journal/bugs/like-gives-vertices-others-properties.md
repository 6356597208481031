# `--like` gave vertices the properties of others

**State:** mended.

**Found by** an independent test of loads.

**How it showed.** Files were replaced by others of the same size and time, as archives with fixed times do. The load kept last
night's edges, and tied tonight's ids to last night's values by their row numbers.

**Cause.** Origins and vertex splits were known by path, size and time.

**Fix.** Each file has one proof: its ETag, or its inode and time of change, which no program can set. Origins and splits are
known by that, and a file without one is read again.

**Test.** `crates/tables/tests/tables/proofs.rs`.

**Cost.** A copy, a file whose owner, mode or links have changed, and any file on a mount that makes up its inodes are read again.

**Attempt to break it.** It was among [the fixes to input](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
