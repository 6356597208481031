# A hung export folder stalled everybody's jobs

**State:** mended.

**How it showed.** The file system that two exports wrote to was frozen. Another user's search of two steps did not end until it
was thawed, and every node showed as up.

**Cause.** An export's writers blocked on the threads that also drive passes.

**Fix.** They encode into memory, and every call on the destination is made on a thread that waits for disks
(`crates/node/src/outlet.rs`). Exports get at most T of the T + 2 such turns, and one destination T − 1; with one thread they get
two and one. A call that has no answer in five minutes fails its attempt, which frees its memory. Two destinations that hang could
[still hold up other exports](two-hung-mounts-stall-exports.md).

**Test.** `tests/cluster/hung_destination.rs`, `jobs_and_other_exports_go_on_while_a_destination_hangs`. With 9fc7536 the job
stayed at superstep 0. The reproduction says `held`.

**Cost.** A writer holds one encoded column twice for a moment. A node has one call fewer under way on one destination, and
exports share threads with its own disk.

**Attempt to break it.** With an export to a sound disk in the place of the reproduction's job, that export waited until the thaw.
Two folders of one mount now count as one destination, and it no longer does.
