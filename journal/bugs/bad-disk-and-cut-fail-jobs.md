# One read-only disk and one stale address failed twelve jobs

**State:** mended.

**How it showed.** Of three machines, one had a read-only disk while another had a stale address. Twelve jobs and a load failed with the disk's error within 12 s.
By reading, jobs also failed after 64 s if both holders of a shard were failed for disks that hung, though both kept calling the leader.

**Cause.** With too few machines the ring takes bad disks back, and eight faults in a row failed the work, whatever might soon replace the disk. The
wait for a copy ended after 64 s, whatever was known of its holder.

**Fix.** `membership/outages.rs` has the rules. A disk's error never counts against a job unless the disk is full, which a job may cause. Neither that nor
any disk's error under a load counts while the disk stands in for a machine that is cut off, hangs or went down lately. The work waits, says why, and tries again after 2 to 32 s. A sound
node that is being drained is used before a bad disk. A job waits without a limit for a copy whose holder sits out, and for a lost one while a node that is down still calls a
coordinator. It fails as before once no such node is left.

**Test.** `crates/coordinator/src/cluster/tests/outages.rs`, `jobs_and_loads_wait_while_one_disk_of_three_cannot_store_and_another_machine_is_cut_off` and four
beside it; `testing/simulation/tests/sick_disks.rs`, `jobs_wait_while_all_disks_but_one_are_read_only`. With the fix undone all six failed. No test covers a node that calls only a standby.
On real processes, with one disk that refused writes and one address that led nowhere, twelve jobs and a load waited for 100 s, and ended 13 s after the disk was mended.

**Cost.** Jobs on a cluster whose disks stay broken wait until somebody mends them, and each try adds to `resumed_from`. While any node calls with a disk that hangs, a job
whose shard is really gone waits too, if that disk may hold it.

**Attempt to break it.** The seeds of [most-disks-hang-and-count](most-disks-hang-and-count.md) failed no job. But work was also kept waiting for machines
whose return could not help it, which is [mended](waits-for-useless-machine.md).
