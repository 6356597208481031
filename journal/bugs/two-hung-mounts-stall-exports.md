# Many destinations that hang hold up exports to all others

**State:** open, though it now takes more than two.

**How it showed.** While a file system that two exports wrote to was frozen, an export to a sound one did not end. Jobs and loads
go on.

**Cause.** A call that hangs keeps its thread. One destination could have all but one of the turns that exports get, so two could have
them all.

**What was tried.** The folders of one mount count as one destination, and so do the prefixes of one bucket. Exports have T + 1 turns, and over half of those are kept for destinations that have no
call under way. When all of them are held, a destination's one call is made on a driver instead, in one of [the turns that loads read in](hung-loads-take-every-driver.md). Jobs keep
their driver, and loads one turn. So two mounts that hang hold up nothing else on a node of one thread, four on one of two, and 25 on one of sixteen. With FUSE mounts, an export
went on beside the first two of those numbers, and waited beside three on one thread. No thread is left to lend.

No mend within a node's process is possible for any number of them. A node learns that a mount hangs only by calling it, and a call on a frozen file system can be neither
cancelled nor killed. So each hung mount keeps a thread, and a node promises to have at most 3T + 8, all of which have a use. A thread that is written off
and replaced is still one of them, so that would break the promise instead.

A child process for each destination would keep both promises to the letter, with a stuck process for each hung mount. One that is started when it is needed, to write or only to
probe, fails just then. It inherits the files that are open on the mounts that hang, and must close them before its program starts. In a trial with FUSE, such a child hung in that
close although it named only a sound folder. A probe also proves nothing of the next call, and the leader's own preparing of the folder already is one. A child that is started
with the node would work, but doubles the processes and must take over the staging of files and the checks on export roots. That has not been tried.

**Test.** `crates/node/src/outlet.rs`: `several_mounts_that_hang_hold_up_no_export_elsewhere` failed under the earlier rule, and
`many_prefixes_of_a_bucket_that_hangs_hold_up_no_export_elsewhere` while each prefix counted.
`more_hung_mounts_than_threads_hold_up_no_export_elsewhere` and `however_many_destinations_hang_jobs_have_a_driver_and_loads_a_turn` fail without the drivers.
`any_number_of_hung_mounts_hold_up_no_export_elsewhere` is expected to fail.

**Cost.** The exports to one mount or bucket have about T / 2 calls under way on a node instead of T − 1. While exports hang on drivers, fewer input mounts need to hang before loads from others wait.
