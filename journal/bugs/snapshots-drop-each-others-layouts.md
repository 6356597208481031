# Jobs on several snapshots dropped each other's layouts for ever

**State:** mended.

**How it showed.** In the state machine, [at first only on snapshots without edges](rebuilt-layout-leaves-no-room.md). It also shows on three snapshots of 50 million edges, in memory for one job, its layout and half of another.
Their jobs come a tenth of a second apart, and a build takes three tenths. Layouts are then dropped and built in a circle, and no pass starts. Of 300 random scripts on two to eight such snapshots, 33 ran nothing for the minute that they were given.
Two tries on real nodes, with six snapshots, did not show it.

**Cause.** A job may need several idle layouts dropped, and may drop none that is under a second old. So it dropped the old ones and waited for the new one. Meanwhile a later job built its layout in the room that had been
freed, and that was new in its turn. Nothing had a claim to end this, since work does not age while only layouts are built.

**Fix.** Once a layout has been dropped that other work waits to use, memory is *contested* (`coordinator/src/scheduler/round.rs`). Then nothing is built or dropped behind a candidate that waits for a build to end or for
a layout to be no longer new. Both soon happen, so that candidate starts, which ends the contest. If it holds the reservation, it keeps that meanwhile. Work also ages during a contest, in case others keep coming in front of it.

**Test.** `crates/coordinator/src/cluster/tests/contest.rs`. Its first two tests fail without the fix, and the third without the rule on the reservation. No test needs the ageing.

**Cost.** During a contest the layouts of different snapshots are built one after the other, and a load that needs a layout dropped waits for them too. A night on one snapshot has no contest, unless a load or an export drops its layout.
On two real nodes, 18 jobs on six snapshots took 13 s in 64 MiB, before and after.

**Attempt to break it.** Random scripts found that the holder of the reservation lost it whenever it had to wait for a new layout, so that a job before it built the next. Only a claim ended that, after 30 s, and it is mended.
Then 3,000 seeds of the random test passed, as did 9,000 scripts with other sizes and with builds of uneven length. The longest time in which nothing ran was about four builds. No node fails in those.
