# With every disk full, a confirmed write had no tail

**State:** mended within a reserve, and open beyond it. **Found by** a review of the known limits, and shown in the simulation.

**How it showed.** A batch was taken while no node had room. The store forgot it, and the coordinators exited, since no keeper could give it back (P14).

**Cause.** A tail had to grow for every write.

**Fix.** A keeper holds a file of 256 KiB, which it writes over when its tail cannot grow, and makes again once there is room. That is enough for some hundreds of small writes.

**What is left.** A larger write still has only its stamp. So have all later ones, and those of a new leader, unless the catalogue is small, because a keeper that starts afresh is first sent the leader's whole tail. The loss is then noticed, and nothing is deleted (P18).
No reserve covers every write. Confirming none without a tail would be safe, but a cluster whose disks others have filled could then not even cancel a job. Refusing only new batches and loads, and sending a keeper only what it lacks, would narrow the gap.

**Test.** `testing/simulation/tests/simulation/forgetting.rs`, `a_batch_that_is_taken_while_every_disk_is_full_is_given_back`, and the unit test of `storage/src/tail/reserve.rs`. `tests/sandboxed/test_full_disks_write_has_no_tail.py` shows what is left, and is expected to fail.

**Cost.** 256 KiB on each keeper's disk.

**Attempt to break it.** None yet.
