# Full disks took turns to fail a load

**State:** mended. **Found by** an independent attempt to break the fixes to quarantine.

**How it showed.** Three machines had ample room, and twelve were nearly full. A load failed with "the disk is full" after 63 s. With longer attempts, three full disks were enough.

**Cause.** An attempt ends at the first full disk, and each such fault is one of the work's eight. A first quarantine lasts 15 s, so the disks that had been met were back before the others had been.
A job whose attempts are long enough fails in the same way.

**Fix.** Work remembers the bad disks that it has met since it last made progress, and each new fault keeps all of them out for another 15 s. From the second full disk on, as many again are left out of those that
say that they are nearly full: two other machines have over eight times their room, and they have at most twice that of a disk which was full. If fewer than two machines would be left, the earlier disks are forgiven. The limit of eight is unchanged, so work that itself fills every disk fails no later.

**Test.** `crates/coordinator/src/cluster/tests/bad_disks.rs`.

**Cost.** A disk that has recovered, or that has little room but enough, may sit out for 15 s, which interrupts other work on its node.
Bad disks that report ample room are still found one to an attempt, and the rule does not help an attempt that waits over 15 s to start.

**Attempt to break it.** It found that sound small disks were left out too, so that a load lacked memory and failed. The bound by the full disks mends that, and `a_small_disk_stays_if_it_has_far_more_room_than_the_full_ones` shows it.
