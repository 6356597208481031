# One frozen disk hung a job for ever, and nobody was named

**State:** mended.

**How it showed.** One disk of four was frozen under a pass. The pass never stored its output, and `status` showed nothing wrong.

**Cause.** The stuck call was the creation of a file, and only writes and syncs were timed.

**Fix.** Creating and renaming count as waits for the disk, so the node is found slow. Every kind of call has a deadline: see [the
same with copies](hung-disk-copies-still-count.md).

**Test.** `testing/simulation/tests/sick_disks.rs`, `disks_that_hang_cost_only_time`, which was stuck in a load with the fix
undone. `crates/node/src/meter.rs`, `every_kind_of_call_has_a_deadline`, covers the real calls. The reproduction says `held`.

**Cost.** Two more short locks for each call to the disk.

**Attempt to break it.** A node's log was put on its frozen disk. The batch ended, the node was shown down with the reason, and a
result was fetched with another node killed. See also [two disks at once](hung-disk-copies-still-count.md).
