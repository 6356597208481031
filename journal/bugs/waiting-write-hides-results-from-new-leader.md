# A write that waits hides every result under the next leader

**State:** mended. **Found by** CI, where `test_new_leader_fails_all_hung_disks.py` failed once.

**How it showed.** Every disk hung, the leader was restarted, and no earlier result could be read. The test failed in 2 runs of 24.

**Cause.** A leader knows which records its own waiting writes have changed, and answers about the others. Its successor knew only the latest stamp, so every
answer waited for that. It failed whenever a write had drawn a stamp that the frozen disks never got. In that test it was probably a checkpoint's.

**Fix.** The catalogue notes which jobs, and whether any snapshots, the waiting writes have changed (`history/pending.rs`). A sound leader that most voters
follow answers about the rest. A catalogue without the note waits as before.

**Test.** `a_write_that_waits_hides_nothing_else_under_the_next_leader` in the simulation, which fails when the note is ignored. The test on real processes
now always leaves such a write, and no longer passes if the disks are not found hung.

**Cost.** About 60 bytes more in a write that changes other jobs than the last one did.

**Attempt to break it.** None yet.
