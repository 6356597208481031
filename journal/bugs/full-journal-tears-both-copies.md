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

**Attempt to break it.** Not yet made.
