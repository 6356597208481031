# A large job that lost its machine failed every job on its snapshot

**State:** mended. **Found by** an independent attempt to break [the fix for small machines](small-machine-fails-every-job.md), which had caused it.

**How it showed.** A job was moved to the large nodes, and most of those were killed. A search of one hop failed with it, although it fitted on the nodes that were left.

**Cause.** The layout no longer fitted on the large nodes. The large job had ruled out the whole ring, so nothing seemed to be left to try for anyone.

**Fix.** A job that has ruled nodes out for its own size then fails alone (`Refit::after_layout`), and the others are tried on the whole ring.

**Test.** `a_job_that_needs_large_machines_fails_alone_when_too_few_of_them_are_left` in `crates/coordinator/src/cluster/tests/misfits.rs`.

**Cost.** None. The others still wait with that job for the minute in which its machine may return.

**Attempt to break it.** None yet.
