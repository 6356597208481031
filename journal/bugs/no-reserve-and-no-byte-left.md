# A journal without a reserve took no removal on a disk with no byte left

**State:** mended.

**How it showed.** A cluster was stopped, its disk was filled to the last byte, and it was started again. If 9fc7536 had
written its journal, `rm` worked only until the files' last blocks were full. If one of the journal's two copies had been deleted, the
coordinator did not start. Nothing was lost.

**Cause.** The reserve of [full-disk-locks-out-rm](full-disk-locks-out-rm.md) must be taken while there is room. These
journals have none in at least one copy, and a journal could only grow, or be written anew beside the old one.

**Fix.** A log is longer than its contents, and a removal makes those shorter still. So when a write no longer fits, the leader compacts
the log into one record, and the journal writes that over each copy in turn, where it lies. The other copy is whole meanwhile. This also
serves when a reserve is used up. If there is no room for a lost copy, the journal goes on in the other's reserve, starts no work, and
makes the copy as soon as it fits. The catalogue was on one copy already.

A single copy is never compacted in place, since a crash could then destroy it. So a journal that has neither a reserve nor a second copy
still has only the end of its last block.

**Test.** `crates/catalogue/tests/full_disk.rs`, `a_journal_without_a_reserve_takes_removals_with_no_byte_left`, which was the
expected failure, with two new tests for a journal that has no seal and for a lost copy. The test that cuts the power at every step now
does so with no byte free too. On a real file system that was filled again after each removal, 30 jobs and a snapshot were removed
in both cases. The build before hung at the fifth removal in one, and did not start in the other.

**Cost.** While so little is left, a write may rewrite the whole catalogue. Removals on a full disk with a lost copy are
acknowledged on one copy.

**Attempt to break it.** Two crashes in a row, at every pair of steps, and every amount of free space beside a lost copy, found
[two bugs](full-journal-tears-both-copies.md).
