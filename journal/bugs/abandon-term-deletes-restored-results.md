# `--abandon-term` deleted results that the backup listed

**State:** mended. **Found by** an independent test of the operator's tools.

**How it showed.** After a restore and its flag, the coordinator's folder went back again. Or the restore had been given the folder above the right one. The coordinator led on the old catalogue, and had the nodes delete the rest (P12, P20, P83).

**Cause.** The flag forgave every stamp up to its term, on whatever catalogue it met. Neither it nor a restore drew a stamp, so the nodes had none that was later.

**Fix.** A restore or an abandonment is followed by a stamp, before any answer or deletion. The flag closes no term by itself. It frees what a restore has kept only if it names that very restore, and gives up forgotten writes only after the nodes have been asked for them, and only if it names the term of the latest. A record that is set aside is given up only by such a record's term. A restore refuses a node's folder, a store's own, and the folder above a process's or a cluster's.

**Test.** `tests/cluster/lost_catalogue.rs`: `a_flag_that_was_left_after_a_restore_…` and `a_restore_into_another_folder_…`.

**Cost.** Giving up forgotten writes takes two failure timeouts, and a number that is merely large enough no longer does. A misspelt new folder cannot be told from a new disk, so the restore there succeeds and says `a new store`. Its number then deletes nothing.

**Attempt to break it.** It was among [the fixes to the catalogue](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
