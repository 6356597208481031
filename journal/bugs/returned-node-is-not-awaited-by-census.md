# A restore did not wait for a node that its backup had given up

**State:** mended. **Found by** an independent attempt to break the fixes for the catalogue.

**How it showed.** Two machines were given up before a backup, and returned. Only they saw a token revoked. After a restore into an empty store it worked again (P58, P83).

**Cause.** [The census](restore-trusts-former-voters.md) counted such nodes as having called.

**Fix.** Only a node that calls counts.

**Test.** `one_that_the_backup_has_given_up_is_awaited_since_it_may_have_returned` in `crates/coordinator/src/cluster/tests/restores.rs`.

**Cost.** Such a restore needs `accept-loss` if a node that was given up is gone for good.

**Attempt to break it.** None yet.
