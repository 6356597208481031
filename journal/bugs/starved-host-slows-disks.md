# A starved host made a sound disk seem slow

**State:** mended.

**How it showed.** Sound disks were called slow twice in [an audit](../audit-young-loads.md) on a starved host, which restarts passes. That run was not repeated, and its disks may really have been slow.

**Cause.** The most that a disk could have done was reckoned over the whole 0.4 s of its measurement. If the measuring thread did not get to run in that time, a disk that
had not been asked for anything was put down at 5 MB/s at most, which is a strike.

**Fix.** That bound counts only the time in which some call waited for the disk, less the time for which the measuring thread ran or stood in a run queue.

**Test.** `crates/node/src/health/disk.rs`, `a_disk_is_not_blamed_for_a_thread_that_does_not_get_to_call_it`, which gave about 5 MB/s without the fix. No test covers the run queue.

**Cost.** None known. A thread that loses its core in the middle of a call, for most of a measurement, still costs a strike, and it takes three or six in a row.

**Attempt to break it.** Eight real nodes on two cores, two of them held to one, ran 16 loads and passes that saved at every superstep, on a host at a load of 150. Disks were measured
in 11 rounds, and none was called slow. No fault was found.
