# A folder that was away for a second cost both copies

**State:** mended.

**How it showed.** A running cluster's folder was renamed and put back during a download. The next scrub deleted sound packs on
every node.

**Cause.** Packs were opened by path, and "no such file" counted as damage. A pack with no live blob left is deleted.

**Fix.** A `Folder` reaches every file through the handle that holds its lock. Only bytes that were delivered and are wrong count
as damage. After any other failed read the blob is *withheld* (`storage/src/withheld.rs`): it does not count, its file is kept,
and it is tried again.

**Test.** `crates/storage/tests/sick_disks.rs`, `a_folder_that_is_renamed_is_still_read_and_loses_nothing` and
`copies_do_not_count_while_they_cannot_be_read_and_count_again_without_a_restart`; `testing/simulation/tests/sick_disks.rs`,
`disks_that_are_away_for_a_while_cost_only_time`. All three failed with the fix undone. The audit has `hide_disk`. The
reproduction says `held`.

**Cost.** While the folder is not at its path its node acknowledges no write, and is left out for 15 s or more. Each pack costs a
`stat` more.

**Attempt to break it.** The reproduction held again. The coordinator's own folder was renamed while a job ran and ended, and then
put back: both jobs' results were there after a restart. 300 new seeds of `--sick` passed. That scenario's oracle excused one
machine's copies, and jobs that could not store, from the start of each run. It now does so only once such a fault has begun.
