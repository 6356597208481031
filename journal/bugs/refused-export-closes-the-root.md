# One user's refused export stopped everyone's

**State:** mended.

**Found by** an independent test of users' access.

**How it showed.** An export to `ROOT/_versions` was refused, but left that folder with its owner's mark. The root then counted as
a Lance table, and every export into it failed.

**Cause.** The folder was claimed before the destination was checked, and destinations could have names that jobs could not.

**Fix.** Every table's path is checked for names that mark a table or a turn while the export is planned, before anything is made.
Downloads have the same check.

**Test.** `crates/publish/src/tests/rule.rs`, `no_destination_may_mark_a_folder_above_it_as_a_table`.

**Cost.** A destination may no longer have `_temporary` or `_SUCCESS` in its path.

**Attempt to break it.** It was among [the fixes to results](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
