# Work that had to fail waited for a machine that could not help it

**State:** mended.

**How it showed.** In the state machine, with one machine of six cut off for good, a job or a load that filled all five other disks was tried again and again, and
held up other work between its tries. With one disk hung for good, a job waited without end for a lost snapshot that had been loaded after the hang.

**Cause.** Any machine that might return excused any full disks, and any node that still called might have any shard.

**Fix.** Full disks are excused only if the sound machines and those that may return are enough to store on (`membership/outages.rs`). A node that is down is waited for only
for what was committed before it left.

**Test.** `crates/coordinator/src/cluster/tests/outages.rs`: the two `…_that_fills_every_disk_fails_although_another_machine_sits_out`, and
`a_job_does_not_wait_for_a_disk_that_has_hung_since_before_its_snapshot_was_loaded`. All three failed before.

**Cost.** None known. A new leader does not know when a node left, and so waits for it whatever is missing.

**Attempt to break it.** In 300 cases of the state machine, a disk hung before a load, after it, or for a second time, up to three of the five other machines died, and the leader
changed at one of three points or not at all. In 64 the job could run only once that disk was back, and it had waited in all of them. The rule for full disks was only read.
