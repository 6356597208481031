# Copies were rebuilt on disks that had no room for them

**State:** mended. **Found by** reading the code.

**How it showed.** After the loss of a machine its copies went evenly to a few partners. Those that were small or nearly full filled up and were left out, while other disks had room.

**Cause.** Placement counted what a node holds, and not what its disk has free.

**Fix.** A new second copy goes to a partner with room, or else to any machine that is far enough apart and has room. No copy is moved for balance to a disk without room. A quarter of what is free is left for results.

**Test.** `a_lost_machines_copies_are_rebuilt_on_the_disks_that_have_room_for_them` in `crates/coordinator/src/cluster/tests/sitting_out.rs`.

**Cost.** On nearly full disks more pairs of machines share shards, so two failures at once are likelier to lose one.

**Attempt to break it.** None yet.
