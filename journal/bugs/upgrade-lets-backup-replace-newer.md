# After an upgrade, a backup could replace the only record of a night

**State:** mended. **Found by** an independent test of the operator's tools.

**How it showed.** 2c3c7b0a restored an older backup. After the upgrade, `catalogue backup` replaced the newer file with exit 0 (P82).

**Cause.** The stamps that a restore goes past are recorded by its first leader, and that build recorded none.

**Fix.** A catalogue that counts as restored and has no such record may lack any earlier write.

**Test.** `a_restore_that_an_earlier_release_has_led_on_replaces_no_newer_backup` in `crates/coordinator/src/cluster/tests/restores.rs`.

**Cost.** No backup from before that restore is replaced until `--abandon-term`.

**Attempt to break it.** None yet.
