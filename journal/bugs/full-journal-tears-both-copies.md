# A kill and then a power cut could destroy both copies of a journal on a full disk

**State:** mended.

**How it showed.** On a disk in memory. The coordinator was killed when it had compacted one copy in place, and had not synced it. The power failed during the next
start, and neither copy could be read. Also, a journal with a lost copy did not open if the disk had room for that copy's entries but not for its seal.

**Cause.** The start wrote what it had read over both copies, and only then synced them. That is safe only if both hold the same journal. And it fell back on one copy only
if the entries did not fit.

**Fix.** The whole copy is written and synced before the other is touched, and the journal goes on in one copy whatever part of the second does not fit
(`catalogue/src/store/embedded/journal.rs`).

**Test.** `crates/catalogue/tests/full_disk.rs`, `a_kill_while_one_copy_is_compacted_and_a_power_loss_at_the_next_start_leave_a_whole_copy` and
`a_journal_that_has_lost_a_copy_takes_removals_however_few_bytes_are_left`. Both failed before.

**Cost.** None.

**Attempt to break it.** It held through 1,000 runs of six starts on a full disk, each stopped at a random step by a kill or a power loss: no removal was undone and no job lost.
`no_run_of_kills_and_power_losses_on_a_full_disk_undoes_a_removal_or_loses_a_job` keeps 200 of them. At first that failed now and then, at a different seed each time, because a "killed" leader
went on trying its write beside the next. Each now has a runtime that ends with it, in the first test above too.
