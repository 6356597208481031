# A mount that hung on nodes held up loads and exports for minutes

**State:** mended.

**How it showed.** In the check of the promises (P28, P39). The operator's sound load took 70 s behind one that hung, and 311 s behind six. While a shared folder hung on one machine of three, an export to it
took 371 s, where the check allows 360. All ended by themselves, and were right.

**Cause.** A load that hung kept its place in line and its memory for a minute, and the nodes then waited 20 s for it to let go. An export gave a machine up only after five minutes without an answer.

**Fix.** A slow mount cannot be told from one that hangs, so the early steps are those that do no harm if it is only slow.

- A node says whether the load that waits for a silent mount holds rows yet. If it holds none, it has little memory and nothing to lose. It then yields after 10 s to whatever wants its memory, and the node does not
  wait for it to let go. It yields so early only once (`View::mount_holding_up`), so one whose mount is slow gets through in its next attempt.
- A load that holds rows yields after 20 s of silence, and also only once (`Load::has_yielded_rows`). The nodes still wait up to 20 s for its memory, which a mount that is only slow gives back.
- A load that hangs again keeps its place for a minute, so that one with slow reads ends. The nodes then no longer wait 20 s more for its memory, which had made 80 s of the minute
  that is promised. Yielding after 40 s instead would have starved a load whose reads take 40 to 60 s.
- A node reports an export's silent destination as it does a load's input. After a minute the other machines write its files, unless those that wait or have been left out are most of the machines. Such an attempt
  does not count towards giving up, and an export has three at most (`Export::change_writers`). So a destination that is slow for all keeps its five minutes.

A call that returns late is like one of [a writer that wakes](node-cut-from-s3-for-good.md): its attempt is no longer heard, and it can only add a hidden file with the right rows.

**Test.** Each of these failed without the mend:

- `a_sound_load_waits_only_seconds_for_each_load_that_hangs_before_its_first_rows` in `crates/coordinator/src/cluster/tests/yielding.rs`.
- `a_stopped_load_is_waited_for_only_until_its_mount_is_silent_unless_it_holds_rows` in `crates/node/src/running.rs`.
- `the_files_of_a_machine_on_which_alone_the_destination_hangs_are_written_by_the_others` in `crates/coordinator/src/cluster/tests/cut_off.rs`.
- `other_work_gets_its_turn_in_time_behind_a_load_that_hangs_after_its_first_rows` in `yielding.rs`. The test after it is of a second hang. It had taken the nodes' 20 s off the promise, and now takes off the one second to which the test in `running.rs` holds them.
- The three cases of `tests/sandboxed/test_hung_mount_costs_minutes.py`, on real processes.

`a_load_whose_mount_is_only_slow_ends_although_its_memory_is_always_wanted` and the tests after the third check that a slow mount fails neither a load nor an export. In the check's own cases the sound load now takes 2 s behind a load that has hung for 8 s, and 53 s behind six, each on another mount.
The export takes 90 s, of which it waits 30 s for the memory of a load that hangs there too.

One node of three wrote through a FUSE server that was stopped, before the export or while it had a file open, and that went on after the export's end. Both exports took 60 s and had every row once, and the late calls
changed no file. A load from a server that answered only every 15 s was suspended once for the 12 loads beside it, and ended after 47 s.

**Cost.** `WIRE` is 9. A load whose first read takes over 10 s, while other work wants its memory, starts again 30 s later and with half of the memory. So does one of which a later read takes over 20 s, with what it keeps after a fault.
If that read takes over 40 s, the next work starts beside memory that is still held, as it did after 80 s. The limit holds, but that work may run out of memory. A machine on which one call of an export takes over a minute writes
no more of that export. Loads get to each of several hung mounts sooner, so a node has [the thread that each of those keeps](hung-mounts-add-threads.md) sooner: with six, one of one thread had 12 after 31 s.

What a mount that hangs still holds up:

- Work behind loads that hang waits 10 s for each further mount, since only a call shows that one hangs.
- A load that hangs after its first rows holds up the next work for 40 s, once for each mount.
- If its mount comes back, and hangs again in a later attempt that holds rows, it keeps its place for a minute. By then it usually has only half of the memory. If it yielded early every time,
  a load from a mount that takes 30 s for a read would never end beside other work.
- An export to a destination that hangs on most machines waits as before.

**Attempt to break it.** A load from an S3 that took 12 s for each read was suspended once for the 39 loads beside it, and ended after 89 s. An export to one that took 12 s for each upload had every row once.
Reading confirmed that a late call has a draft of its own, and can only give it a hidden name. The mend's two tests on real processes passed twice on a host with several times as much work as cores.

- One large file may take over a minute to sync wherever it is written. Only its writer then waits, so the export left out one machine after another and wrote the file again each time, until half were out: 12 times
  with 24 machines. It now does so three times at most. `a_destination_that_is_slow_for_one_machine_after_another_is_waited_for_in_the_end` allowed the 12, and fails without the bound.
  With the bound it no longer showed that machines which were left out count towards most, nor that the attempts do not count towards giving up. The two tests after it do.
  A fourth machine on which the destination hangs later than on the others costs five minutes, as before.
- A sound load waited 81 s behind one whose mount hung after its first rows, where [a minute is promised](../../docs/recovery.md). Behind one whose S3 fell silent it waited 60 s, and a job 52 s. It was 60 s until the mount counted as hung,
  during which the owner's next load did not age, and 20 s for which the nodes waited for the memory. The first is now 20 s, and the sound load takes 41 s. The second stays, or the next work would start beside
  memory that a slow mount was about to give back.

The yielding after 20 s was tried by itself. Three nodes loaded 2.7 million edges from a FUSE server that answered one read in the middle of each file after 25 s or 45 s, while small loads kept asking for the memory.
Each slow load was suspended once. With integer ids it ended after 53 s, and read no late part again. With string ids it began again, waited 25 s once more without yielding, and ended after 89 s.
All three had the counts and the degrees of a load from a local disk. No small load took over 38 s.
