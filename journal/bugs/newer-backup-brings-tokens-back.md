# A second restore brought revoked tokens back

**State:** mended. **Found by** an independent test of the operator's tools.

**How it showed.** Monday's backup was restored, which revoked all tokens, and new ones were issued. Restoring Tuesday's then made the old ones work, with their wider grants (P58, P70, P83).

**Cause.** Revoking everything was not itself noted as a revocation, and a store kept its tokens only if its last revocation was later than the backup's.

**Fix.** It is noted. A store keeps its tokens unless the backup is ahead of it, and if each has a revocation that the other lacks, none is kept. Two mistakes beside it went too: a restore took the voters of a store that was older than the backup, and after a restore `backup` overwrote the newer backup that the unlisted data was kept for.

**Test.** `tests/cluster/lost_catalogue.rs`, `a_newer_backup_is_not_overwritten_after_a_restore_and_brings_no_token_back`.

**Cost.** After an older backup is restored, `backup` to the newer one's file fails until that is moved or `--abandon-term` is given.

**Attempt to break it.** It was among [the fixes to the catalogue](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
