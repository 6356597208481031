# Many mounts that hang held up exports and loads elsewhere

**State:** mended, at the price of [a lesser bug](hung-mounts-add-threads.md).

**How it showed.** While a file system that two exports wrote to was frozen, an export to a sound one did not end. After earlier mends it took three frozen file systems
on nodes of one thread, and two hung mounts for loads. The coordinator had two such limits of its own:

- Beside exports to 12 mounts that answered no lookup, the same caller's export to a sound disk never began.
- 33 exports of 16 jobs each to one bucket that hung took the 512 threads that all requests block on, and no batch was accepted.

**Cause.** A call that hangs keeps its thread, and with it one of a fixed number of [turns](hung-loads-take-every-driver.md). The calls with which the leader prepares and
publishes folders took no turn at all.

**Fix.** One rule, in `crates/runtime/src/mounts`, for a node's exports and loads and for the coordinator's calls. Once every turn is held at a mount that has left a call unanswered for 10 s,
a mount that has no turn gets an *extra* one, with a thread of its own. Another is given only when that one has had no answer for 2 s. So a mount that hangs adds
at most one thread to a set of turns, and the sound ones share one more. The thread ends when its call has returned. Exports no longer borrow the turns of loads.
The leader has 128 turns for exports' folders. A request whose path is resolved in an extra turn is answered after 10 s, so that it gives its memory back.

Extra turns go by the kernel's list of mounts, so no paths, links or FIFOs earn more than one for each entry there, and the coordinator gives none to a request that names several mounts.
A bucket must lie in a root, and a node hears of it only once it has answered the coordinator.

**Test.** Each of these failed without the mend:

- `any_number_of_hung_mounts_hold_up_no_export_elsewhere_nor_jobs_or_the_disk` in `crates/node/src/outlet.rs`, with 29 destinations. It replaces three tests of the borrowed turns, of which one was expected to fail.
  They asked for a turn at once, where it lets 10 s pass.
- `any_number_of_hung_mounts_hold_up_no_load_from_another` in `crates/runtime/tests/mounts.rs`. The two tests after it check when no extra turn is given.
- `a_path_is_resolved_beside_any_number_of_mounts_that_hang` in `crates/server/src/limits.rs`.
- `exports_whose_folders_hang_leave_the_coordinator_its_threads` in `tests/cluster/hung_destination.rs`.

On three real nodes of one thread, two exports went to each frozen ext4, or two loads read from each FUSE mount that hung. All of them were whole afterwards, and each node was back at 10 threads or fewer.

| hung mounts | first sound export | most threads | first sound load | most threads |
|---|---|---|---|---|
| 1 | 0.2 s | 10 | 0.1 s | 10 |
| 3 | 11 s, and before not in 90 s | 12 | 7 s, and before not in 120 s | 11 |
| 8 | 21 s | 17 | 17 s | 16 |

The loads had hung for 5 s by then. The next export or load took 0.1 s. Beside 40 mounts that answered no lookup, a sound export took 24 s, and before did not end in 150 s.

**Cost.** [Threads beyond the limit](hung-mounts-add-threads.md). Beside two hung destinations on a node of one thread, an export waits until they have hung for 10 s, where it borrowed a turn at once.
While all turns hang, the sound mounts have one call under way between them. The leader has at most 64 calls under way on one mount or bucket.

What mounts that hang still hold up:

- A load that is in line behind loads that hang, for [10 s for each mount](hung-mount-costs-minutes.md), or 40 s if such a load has read rows.
- Their users' own quotas: a user's fifth export waits behind four that hang, and so does a ninth survey.
- A load whose tables lie on several mounts, while the coordinator's turns all hang. That takes 33 mounts, or 9 of those that its own user has named.
- A caller's own loads and exports, of which 32 requests are worked on at once. With 160 commands waiting for 40 mounts, a sound load took 11 to 24 s and a sound export 60 to 84 s.
  After two minutes of that, the waiting loads' commands gave up because no leader answered, as they did before this mend.

**Attempt to break it.** It found two faults of the mend, and both are mended.

- With 160 commands waiting for 40 mounts, their caller's batch was not accepted in 30 s, where it had taken 11 s. They had all the memory for that caller's small requests. Loads and exports now have a budget of their own,
  of 128 MiB, and the batch takes 0.1 s. `requests_that_wait_for_a_destination_keep_no_batch_of_their_caller_out` in `tests/cluster/hung_destination.rs` failed before.
- A path like `/dev/../mnt/hung` hangs in the name of a sound mount. With one mount hung, a user so got an extra turn for many others of the host's 19, and each also took one of the 128 turns that all callers share. On a host of many mounts,
  one user could have held them all. A caller's extra turn now takes no shared one: `a_user_whose_paths_hang_in_the_name_of_every_mount_keeps_nobody_else_from_them` in `crates/server/src/limits.rs`, which failed before.
  Such a user still keeps a thread of the coordinator for each mount. Nodes see only paths that have been resolved.

Publishing was read for a deadlock and for harm by a deposed leader. A turn at a folder is no lock, and nobody waits for one. A leader that waits for a turn after its proof is like
[one that is frozen there](frozen-leader-guts-table.md), and that reproduction still says `held`. It may make a folder late or discard staged files, which no reader sees.

The replaced tests were compared with the new. These had lost two checks, which are back: that a sound destination has its turn without a further wait, and that loads keep their turns and drivers.
`loads_that_wait_know_which_mount_is_silent` has its third mount again, whose load now reads and so names its own. The 10 s beside two hung destinations are a real loss, as the cost says.
