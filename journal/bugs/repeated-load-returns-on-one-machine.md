# A repeated load succeeded while its snapshot was on one machine

**State:** mended. **Found by** an independent test of the copies.

**How it showed.** One of two machines was dead. The same `load` again said "Loaded g" at once, with `under_replicated` at 65. P13 says that `load` returns only when the snapshot is on two machines.

**Cause.** A repeat asked only whether each shard had some copy. So did a fresh load that ended as a repeat, because one holder of the lost snapshot had returned.

**Fix.** Every repeat gets its answer from `repeat_status` in `crates/coordinator/src/queries/snapshots.rs`. It waits, and says why, until the copies are as far apart as a commit demands.

**Test.** `a_repeat_is_done_only_once_the_snapshot_is_on_two_machines_again` in `crates/coordinator/src/cluster/tests/repeated_loads.rs`.

**Cost.** A night that is run again from the top just after a machine's loss waits for that snapshot's repair. In a cluster of two machines it waits for the second, as its jobs would.

**Attempt to break it.** None yet.
