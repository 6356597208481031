# With `--abandon-term` left on, an etcd that went back was believed

**State:** mended. **Found by** an independent test of the operator's tools.

**How it showed.** etcd came back with an older disk, after a restore and before the next write. A done job was forgotten and its result deleted, though the keepers had it (P12, P14, P18).

**Cause.** That of [the same loss with the embedded store](abandon-term-deletes-restored-results.md).

**Fix.** The same.

**Test.** `crates/coordinator/src/cluster/tests/lost_catalogue.rs`, `a_restore_that_the_store_forgets_is_noticed_although_the_flag_was_left`.

**Cost.** One more write after a restore.

**Attempt to break it.** It was among [the fixes to the catalogue](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
