# Many loads from a mount that hangs held up all work on their nodes

**State:** mended.

**How it showed.** In the attempt to break [the mend of stopped loads](stopped-load-stalls-jobs.md), a FUSE mount gave a Parquet file's footer but none of its rows.
On nodes of one thread, two loads of it were cancelled and jobs went on. Once a third had begun, no job ended, and cancelling it did not help. The nodes were shown as up. When the
mount answered, jobs and loads went on. The same mount then showed three more ways in which loads that hang held up other work:

- After 700 requests for loads from a mount that did not answer the coordinator, that had 528 threads, and took no batch, load or export.
- A load that hung and was not cancelled kept the memory that it had been granted. Its owner's other loads waited for good.
- One `--load-root` that hung held up users' loads from all the others.

**Cause.** A call that hangs keeps its thread, even after its load has been stopped. A load reads on a driver's thread, of which a node has T + 2. The coordinator resolves
and surveys paths on the 512 threads that all requests block on. The scheduler took every load that ran for one that would end. Every root was resolved for each request.

**Fix.** Whatever may call on a mount takes a *turn* at it, and one mount or bucket gets at most half of the turns (`crates/runtime/src/mounts`).

- A node has T + 1 turns, so one driver is always left. A load takes one for each poll in which it may read, and none is kept across an await. So no node holds a turn while it
  waits for another, and they cannot deadlock. A long poll ends when another load waits for its mount. Closing a file that a stopped load has left open takes a turn too.
- The coordinator has 64 for surveys. For resolving the paths of loads and exports it has 128, and 16 for each caller. A root on another mount is resolved only if no other root fits.
- A node reports a mount that has left a read unanswered for 10 s, and `phantom loads` names it. After 60 s the load is suspended as soon as its memory is wanted, and its owner's
  other loads no longer wait for it. Of the loads that have been suspended for one mount, one is tried every 30 s.

**Test.** `crates/runtime/tests/mounts.rs`, of which `many_loads_that_hang_in_a_read_hold_up_no_other_work` was expected to fail, and now has 26 loads where it had 3. In
`crates/coordinator/src/cluster/tests/yielding.rs`, `loads_whose_mount_hangs_say_so_and_keep_no_memory_from_jobs_or_from_their_owners_other_loads` and
`the_operators_load_is_not_protected_while_its_mount_hangs_although_jobs_may_run_on_its_preview`. Also `a_user_whose_flights_hang_in_one_place_can_begin_one_in_another` and
`a_root_on_another_mount_is_not_asked_about_a_path_that_a_root_on_its_own_holds`. On real processes with FUSE, a job, a download, an export and a sound load went on beside loads that
were cancelled or not, that came through a link, that had a table on each of two mounts, or whose mount's server was stopped. No node passed 3T + 8, and the loads ended once the mount answered.

**Cost.** Loads from one mount compute at most (T + 1) / 2 at a time while they read, each with all helpers. On a busy host, with nodes of two threads, a small load beside a large one
from the same disk took 0.15 s before, and 0.44 s in a debug build after. A lone load of 4e7 edges took 3.4 to 4.4 s before, and 3.9 to 4.2 s after. Nodes send one more kind of event, and the answer to a load has `waiting`.
A load that was suspended starts up to 30 s after its mount is back. One whose single reads take over a minute may not end while other work keeps wanting its memory.
On a node of one or two threads, a file that is nearly all blank lines or comments keeps the other loads from its mount waiting while it is read, or until its load is cancelled.
A root that is a link from one remote mount into another root no longer counts as the inner of the two.

What a mount that hangs still holds up:

- The loads that are inside a read keep their helpers and the memory that they have taken. Jobs may then have one thread each, and work that needs that memory is stopped at the limit.
- Work that needs a hung load's grant waits for up to 80 s, once for each hang.
- Loads of sound input wait for some seconds when several mounts hang, until they get [an extra turn](two-hung-mounts-stall-exports.md). Jobs and exports do not.
- The coordinator knows a survey's mounts by the paths that the request names. If 32 surveys hang behind links *inside* a folder, loads from that folder's own mount wait too.

**Attempt to break it.** It found two faults of the mend, which a user could bring about, and both are mended. Following the links of a path of 1 MB took the coordinator hours
(`a_path_is_not_followed_beyond_what_the_kernel_could_open`). A FIFO that was put in the place of a planned file passed for a mount that hangs, and held up all loads from its disk
(`a_fifo_in_the_place_of_a_planned_file_is_refused_and_not_waited_for`). No way out of a root was found.
Both tests fail with their mends undone, as does `a_long_poll_gives_way_only_to_a_load_that_waits_for_its_mount`.
Both cases were run again and hold. Five loads of one file ran side by side on one and on three nodes of one thread, and all gave the same counts.
