# `edges` was answered from whoever had taken the name

**State:** mended. **Found by** an independent test of access.

**How it showed.** A user loaded a graph under the night's name, and the operator's `edges` printed its rows. Once the operator had taken the name back, that user's `--path-to` said that her snapshot had been removed.

**Cause.** Only a batch checked who had loaded its snapshot. A trace looked for the snapshot under the name that its job had given.

**Fix.** `edges` goes through the same check as a batch, which `--loaded-by` settles. A trace also finds a snapshot that has been renamed.

**Test.** `rows_come_from_a_users_snapshot_only_for_those_who_name_its_loader` and `a_cycle_is_traced_on_a_snapshot_that_has_given_up_its_name` in `tests/api/grants.rs`.

**Cost.** A program that asks for the rows of another user's snapshot must name that user.

**Attempt to break it.** None yet.
