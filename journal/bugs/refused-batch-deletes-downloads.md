# A `submit --out` that was refused deleted the earlier tables

**State:** mended.

**How it showed.** A mistyped snapshot name, as any other refusal would have, emptied every job's folder. So did a command
that was stopped while it waited. And a job that failed late removed the table that a later run had put under its name meanwhile.

**Cause.** The folders were cleared before the batch was accepted, and any table but the job's own counted as stale.

**Fix.** Before the batch is accepted the folders are only checked. Afterwards each earlier table is published in
`DIR/.earlier-NAME` and then withdrawn from its own folder. It is removed once its job has failed or its replacement is whole.
While `--await-load` waits the tables are aside too, and [they stay there](two-waits-lose-earlier-table.md) if the wait fails. A table whose job has both a higher id
and a later time is not stale.

**Test.** `tests/cluster/downloads.rs`: `a_batch_that_is_refused_removes_nothing`,
`a_command_that_is_killed_leaves_the_earlier_table_neither_lost_nor_under_the_jobs_name` and
`a_job_that_fails_late_leaves_the_table_of_a_later_run` all failed without the fix. Three tests there had demanded the loss for a
snapshot that was never loaded, and now demand the removal for a job that fails. `crates/io/src/tables/publish/tests.rs` checks
before each call in the job's folder, on a disk and in a bucket, that the table is whole in one of the two places.

**Cost.** An earlier table takes room until its job ends. Setting it aside is one more publication: links on a disk, a copy where
there are none, and two copies inside the bucket in S3. A command that is stopped, or whose download fails, leaves the hidden
folder until the next `submit --out` of that name. After a refusal the earlier tables still stand, so a caller must heed the exit
status.

**Attempt to break it.** Its author tried `--out .`, a bucket's root, a job's folder that is a link, a full disk, and a process
that cannot make hard links. All held.

A second attempt found three faults, now mended. DuckDB looks into hidden folders, so `DIR/*/*.parquet` read the earlier table
as if it were tonight's; files that are aside now end in `.phantom-aside`. A user's own `result.parquet` in a folder called
`.earlier-NAME` was overwritten, a copy that a link of that name led to was deleted, and a file of that name failed the command;
all are now left alone, and the earlier table then stays until its job has ended
(`a_users_own_folder_link_or_file_in_the_place_for_an_earlier_table_is_left_alone`). And of two commands at once, one could fail
because the other had removed the hidden folder (`a_table_that_is_set_aside_may_be_removed_by_two_commands_at_once`).
Commands were killed at random 150 times on a disk and 15 times in a mock of S3: a whole table was always in one of the two
places, and the next command cleared up. A name of 200 bytes, the longest, works. Spark was not tried.

The changed tests are as strict for a job that fails. For a batch that is refused they now demand the opposite of what they did,
since nothing may be removed before its replacement is whole unless its job has failed.
