# A later revocation hid one that a restore had lost

**State:** mended. **Found by** an independent test of the operator's tools.

**How it showed.** After a restore, another token was replaced before the only machine that knew of a revocation had joined. The revoked token then worked for good (P58, P83).

**Cause.** A node's revocation was news only if it was later than the catalogue's last.

**Fix.** A restore, an abandonment and `accept-loss` each record the stamps among which a revocation may have been lost. A node's revocation among those is news, whatever has come since. Besides, one machine of two no longer vouches for a catalogue.

**Test.** `crates/coordinator/src/cluster/tests/lost_catalogue.rs`, `a_later_revocation_hides_none_that_a_restore_has_lost`.

**Cost.** Some 60 bytes in the root for each restore.

**Attempt to break it.** It was among [the fixes to the catalogue](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
