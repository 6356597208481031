# A blob that was read wrong once was left beneath a late mount

**State:** mended.

**How it showed.** In a test of the store, after a reading of all that deletes or gives up stored bytes. A copy of a store passed over a blob or a table that failed one read, and reported success. A hidden folder is then marked as copied, and never looked at again.

**Cause.** The copy took a failed read for damage.

**Fix.** It tries what is withheld five more times, a second apart. A hidden folder that still withholds something is not marked, so the next start tries again (`src/daemon/late_mount.rs`).

**Test.** `a_copy_of_a_store_does_not_leave_behind_what_was_read_wrong_for_a_moment` in `crates/storage/tests/last_copies.rs`, which failed before. `what_cannot_be_read_beneath_a_mount_…` in `tests/cluster/disks.rs` covers the mark, and fails without it.

**Cost.** While a hidden folder has real rot, each start of its node takes 5 s longer, warns, and copies again what has since been deleted, which the leader then deletes again.

**Attempt to break it.** On real processes a hidden folder with damaged packs stayed unmarked, and once they were sound the next start copied them, and a job ran with the other disk emptied.
[A mend beside this one](steady-misread-overwrites-values.md) had broken something: a hidden folder whose `values` had rotted in both slots was never copied, since each start gave up before the tenth try.
The copy now makes all ten, which delays that start by 10 s. The same test shows it, and failed before.
