# A token that 9fc7536 had revoked came back with a restore

**State:** mended. **Found by** an independent test of the operator's tools.

**How it showed.** A token was revoked after a backup, both under 9fc7536. After the upgrade that backup was restored into an empty store, and the token worked, with a grant of everything (P83).

**Cause.** That build recorded no revocations, so the nodes knew of none.

**Fix.** The upgrade of such a catalogue counts as a revocation, which the nodes remember.

**Test.** `a_restore_honours_no_token_of_a_release_that_recorded_no_revocation` in `crates/coordinator/src/cluster/tests/restores.rs`.

**Cost.** After the upgrade, restoring a backup of that build into an empty store revokes all users' tokens. Nothing can be known if the cluster never ran upgraded before the restore, or if an earlier build upgraded it.

**Attempt to break it.** None yet.
