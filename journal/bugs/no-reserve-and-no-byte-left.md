# A journal without a reserve takes no removal on a disk with no byte left

**State:** open.

**How it showed.** A cluster was stopped, its disk was filled to the last byte, and it was started again. If 9fc7536 had
written its journal, or one of the journal's two copies had been deleted, nobody led, and `rm` had no answer. Nothing was
lost, and with 64 KiB free both work.

**Cause.** The reserve of [full-disk-locks-out-rm](full-disk-locks-out-rm.md) must be taken while there is room. These
journals have none in at least one copy.

**What was tried.** The copies now share whatever is free, down to the ends of their last blocks, so deleting a log is
enough. For a journal from 9fc7536, the only other room that the coordinator owns is the second copy. Giving that up would
risk the whole catalogue to save the operator one command, so it was not done. A missing copy could be made in room that is
cut from the other's reserve, which was not built.

**Test.** `crates/catalogue/tests/full_disk.rs`, `a_journal_without_a_reserve_takes_removals_with_no_byte_left`, which is
expected to fail.

**Cost.** None.
