# An export deleted files that an Iceberg table had adopted

**State:** mended.

**Found by** an independent test of the known issues.

**How it showed.** A result's files were registered with `add_files`. The next night's export to that folder succeeded, and every
scan of the table failed.

**Cause.** Any earlier table of Phantom's was replaced, and adoption cannot be seen from the folder.

**Fix.** Deleting any table but the very same one takes `--replace`. Without it a command is refused before it submits or writes
anything. A repeated export to S3 keeps its files' names even if it has litter to remove.

**Test.** `crates/publish/src/tests/rule.rs`,
`a_table_goes_only_if_that_was_asked_for_and_never_for_an_earlier_batch_or_a_lesser_shape`, runs every command against every
table, on a disk and in S3. `tests/cluster/replacing.rs` checks that a refused command changes nothing, and that a retry needs no
flag.

**Cost.** Scripts that use one folder every night must give the flag. An export surveys each folder once more, and without the
flag sends one more request and surveys twice more. An export that an earlier release wrote counts as another table.

**Attempt to break it.** It was among [the fixes to results](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
