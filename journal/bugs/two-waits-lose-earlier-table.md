# Two `submit --out --await-load` for one folder could lose the earlier table

**State:** mended.

**How it showed.** In [the second check](../promise-checks.md#the-check-of-803a803d), of faf19f1. One command was paused between copying the earlier table aside and
withdrawing it. Another waited for a load in vain, brought the table back and removed the hidden copy. The first then withdrew the only copy, though no
batch had been accepted. In S3 the earlier table also came back after another command's job had failed.

**Cause.** Tables moved in both directions between two folders, and a turn protects only one folder.

**Fix.** A table that has been set aside never comes back, so only a job that has ended removes the hidden copy. A wait that fails says where the
tables are. With `--key`, which may be a repeat, nothing is moved until the batch is accepted.

**Test.** `tests/cluster/downloads.rs`, `a_wait_for_a_load_that_fails_leaves_the_copy_that_another_command_may_rely_on`. In
`a_batch_that_is_refused_removes_nothing` the case of `--await-load` now has a key.

**Cost.** After a wait that fails, last night's tables are in `DIR/.earlier-NAME` and not under their jobs' names. 9fc7536 had deleted them by then.

**Attempt to break it.** `a_command_that_wakes_at_any_step_of_setting_a_table_aside_takes_no_copy_that_another_has_set_aside` now freezes one command
before each call, on a disk and in S3, and found nothing. The steps of the new test leave no hidden copy with faf19f1, so it fails there. The case that
`a_batch_that_is_refused_removes_nothing` lost, a wait without a key, is that test's: it compares the same bytes, but in the hidden folder, which is the cost above.
