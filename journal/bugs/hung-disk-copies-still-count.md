# Copies on a disk that hung went on counting

**State:** mended.

**How it showed.** One disk of five was frozen, and its node was named slow. With one more machine lost, jobs, repair and
downloads waited without end.

**Cause.** A slow node's copies count. This one's threads were all held by stuck writes, so it kept each request alive and
answered none.

**Fix.** Every call to the disk has a deadline (`node/src/watchdog.rs`). A node with one overdue says so, the leader fails it
(`membership/hung.rs`), and it refuses those who wait for it. It is turned away, by any leader, until its calls return.
[recovery.md](../../docs/recovery.md#a-disk-that-hangs) has the rules that spare a sound disk on a starved host. A node's numbers
are also read without the lock that a stuck write holds.

**Test.** `testing/simulation/tests/sick_disks.rs`, `disks_that_hang_cost_only_time`, which was stuck with the fix undone. It also
checks that nobody is evicted when all disks hang. `crates/storage/tests/replicas.rs`,
`a_node_that_has_given_up_its_disk_answers_those_who_wait_for_it`, never ended without it. The audit has `hang_disk`. The
reproduction says `held`.

**Cost.** Heartbeats and hellos each have a new field. The copies count for the 32 s of the deadline.
A sound disk that keeps one call waiting for longer costs its node's passes a restart.

**Attempt to break it.** Two disks of six were frozen during a batch, and the coordinator was killed and restarted meanwhile. The
batch ended, an earlier result was fetched, and both nodes returned after the thaw. That the copies counted [while most disks
hang](most-disks-hang-and-count.md) has been mended since. The simulation's client now passes over a holder whose disk does not answer, and
still fails if a result is never read.
