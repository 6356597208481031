# Data that was kept for a newer backup was forgotten once both its holders were down

**State:** mended. **Found by** an independent test of the operator's tools.

**How it showed.** After an older backup had been restored, both holders of a later result went down. `under_replicated` fell to 0, both could be drained, and the newer backup found its result lost.

**Cause.** Only the nodes' listings show what the catalogue does not list, and a node's was dropped when it went down.

**Fix.** Its listing is kept until the others have all of it twice. A node that the leader has never heard [is not drained](drain-forgets-that-partner-was-blank.md) while such data may exist.

**Test.** `the_holders_of_what_is_kept_for_a_record_that_is_set_aside_are_not_drained_while_both_are_down` in `crates/coordinator/src/cluster/tests/departures.rs`.

**Cost.** After a restore, a machine that died under an earlier leader can only be given up, until `--abandon-term`.

**Attempt to break it.** An independent test of the operator's tools found [drain-forgets-that-partner-was-blank](drain-forgets-that-partner-was-blank.md).
