# A job failed, and did not wait, while every disk was full

**State:** mended. **Found by** a check of the manual against the promises.

**How it showed.** Another program filled both nodes' disks, and a job failed after about 70 s (P8). A night's passes failed one after another.

**Cause.** Work is given up after eight faults without progress, so that a job whose output fits nowhere ends.

**Fix.** What an attempt wrote goes with it, so a job that fills the disks leaves them with room. If a disk that was found full still says that it has under 1 MiB, and no two machines have more, no job is tried
(`lack_of_room` in `crates/coordinator/src/membership/outages.rs`). Jobs wait, say why, and use up no attempt. The report alone is not enough, since a file system may say 0 and still let root write. A load fails as before, because its client waits to be told.

**Test.** `a_job_waits_while_another_program_has_filled_every_disk` and `a_job_that_itself_fills_every_disk_fails` in `crates/coordinator/src/cluster/tests/sitting_out.rs`. The first was expected to fail, and its nodes said nothing of their room.
It could never have passed beside `a_full_disk_is_avoided_and_only_full_disks_everywhere_fail_a_job`, which has the same events. Its nodes now report that they have none.

**Cost.** If Phantom's own results have filled the disks, a batch waits until some are removed. A disk that refuses writes while it says that it has room, as under a file system's quota, still fails jobs.
