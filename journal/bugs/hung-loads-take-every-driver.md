# Many loads from a mount that hangs hold up all work on their nodes

**State:** open.

**How it showed.** In the attempt to break [the mend of stopped loads](stopped-load-stalls-jobs.md), a FUSE mount gave a Parquet file's footer but none of its rows.
On nodes of one thread, two loads of it were cancelled and jobs went on. Once a third had begun, no job ended, and cancelling it did not help. The nodes were shown as up. When the
mount answered, jobs and loads went on.

**Cause.** A load reads its input on a driver's thread, and a node has T + 2 of those. A read that hangs keeps its thread after its load has been stopped.

**What was tried.** No mend has been written. Replacing the thread would break the promise of at most 3T + 8, as [for exports](two-hung-mounts-stall-exports.md). Starting no load on
the last driver would save the jobs, but would hold up loads of sound input one hang sooner. Reading on threads that are counted for each mount, as exports write, would end it for one mount.

**Test.** `crates/runtime/tests/workers.rs`, `many_loads_that_hang_in_a_read_hold_up_no_other_work`, which is expected to fail.
