# The next leader confirmed a batch that no keeper had

**State:** mended. **Found by** an independent attempt to break the fixes for the catalogue.

**How it showed.** Batches were refused because every disk had filled. The coordinator restarted, and confirmed them when `submit` repeated them. With its disk, 21 of 24 were lost (P14).

**Cause.** A repeat waits until the keepers have the leader's last addition, and a new leader had none.

**Fix.** It counts the write that it inherits as an addition. A repeat whose addition is not kept draws a stamp, so that the keepers try again.

**Test.** `nor_does_the_next_leader_confirm_it` in `testing/simulation/tests/simulation/forgetting.rs`.

**Cost.** On full disks a new leader refuses every repeat while no keeper has its inheritance.

**Attempt to break it.** None yet.
