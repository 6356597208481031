# A restore revived a grant if the backup had no token

**State:** mended. **Found by** an independent test of the operator's tools.

**How it showed.** A grant that was revoked after the backup worked again once its user was given a token, until a witness called (P70, P83).

**Cause.** [The census](restore-trusts-former-voters.md) waited only for a catalogue with tokens.

**Fix.** Grants count too.

**Test.** `a_backup_with_grants_and_no_token_awaits_them_too` in `crates/coordinator/src/cluster/tests/restores.rs`.

**Cost.** Such a restore may wait for every node.

**Attempt to break it.** None yet.
