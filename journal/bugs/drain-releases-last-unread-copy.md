# A drain called a disk safe that had a last copy which it could not read

**State:** mended. **Found by** an independent test of the operator's tools.

**How it showed.** A result's only copy was on a disk whose files were out of reach for two minutes. After 90 s `drain --wait` said that the machine could be switched off.

**Cause.** The time for which jobs wait for such a disk also decided whether it was needed.

**Fix.** If anything has no whole copy, such a node leaves as given up. `drain --wait` then fails, and says to keep its disk. When it is started again it goes on with its drain.

**Test.** `a_drain_waits_for_a_last_copy_that_is_withheld_but_not_for_ever_nor_for_another` in `crates/coordinator/src/cluster/tests/copies.rs`.

**Cost.** That drain fails even if what is missing was never on that disk.

**Attempt to break it.** An independent test of the operator's tools found [failed-drain-makes-snapshot-gone](failed-drain-makes-snapshot-gone.md).
