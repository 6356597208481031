# etcd can forget more than the nodes' tail holds

**State:** open.

**How it showed.** On three real members, one was down for 5 s while 6 MB of batches ran. Another came back with an old disk, and the leader died. Its
successors exited with `the catalogue has gone back`. Nothing was deleted, but acknowledged results needed a backup. A single batch of over
16 MiB was never kept at all.

**Cause.** A keeper had 4 to 8 MiB of the latest writes, and a job's text is written again when it starts and when it ends. Writes without a
stamp, such as those starts, could also pass out of the leader's memory before any keeper was sent them.

**What was tried.** A keeper now has 128 MiB, or a sixteenth of its disk's free space if that is less. The leader fetches that a part at a time, the
latest first, and only as far as it must. A write of up to 80 MiB is kept, which has room for the largest batch. A stamp is drawn for each megabyte and each
deletion. On real members the case above now holds, and so do 20 MB in ten batches.

One batch of 30 MB still failed on a busy host. Keepers that took over 2 s to write it were no longer waited for, and were sent nothing until the writes
that started and ended its jobs had left the leader's memory. That is mended. A write is cut into steps of 1 MiB, so none is too large, and a keeper answers for each
4 MiB. The leader holds on to what keepers lack, up to 384 MiB, and answers no client until one has the write, unless no node is up with a disk that takes it.

One limit remains: 128 MiB is about 45 MB of jobs' text.

**Test.** `testing/simulation/tests/simulation.rs`, `many_megabytes_of_batches_survive_a_store_that_forgets_them_as_its_leader_is_lost`, and in
`crates/catalogue/tests/tail.rs`, `a_tail_holds_the_largest_batch_and_the_writes_that_replace_it`. In the coordinator,
`a_write_that_would_push_others_out_of_the_tail_draws_a_stamp_so_that_keepers_get_it`.
`no_write_is_acknowledged_before_a_slow_keeper_has_it` and `keepers_that_are_slow_to_take_the_largest_batch_are_left_with_no_gap` are simulations.
`more_batches_than_a_tail_holds_survive_a_store_that_forgets_them_as_its_leader_is_lost` is expected to fail.

**Cost.** With etcd only. A keeper's disk holds up to 128 MiB more, and removed jobs' text for longer. While keepers lag, the leader remembers up
to 384 MiB instead of 16. If every node is paused, or every disk hangs, answers wait until the nodes are evicted or their disks are given up, which takes 30 s or more.
