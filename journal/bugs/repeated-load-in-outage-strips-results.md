# A load that was repeated in an outage took the columns from earlier results

**State:** mended. **Found by** an independent check of clients' requests against the promises.

**How it showed.** Two partners were away while a script repeated its `load`. After their return, `--with` and `--path-to` of every earlier job said that the snapshot had been removed.

**Cause.** The commit removed the snapshot that was only away, and a result can be joined only with its own snapshot's columns.

**Fix.** The old snapshot is superseded: it is not listed, and stays until it has no result, is gone for good, or the new one is removed. A trace reads its rows from the new one.

**Test.** `a_snapshot_that_was_loaded_again_while_it_was_away_keeps_its_columns_for_its_results` in `crates/coordinator/src/cluster/tests/away.rs`.

**Cost.** One more field in a snapshot's record. Both snapshots take room on the disks meanwhile, and only one counts in a quota.

**Attempt to break it.** An independent test tried `--with`, `--path-to`, `--join`, `uses` and `--like` through restarts and removals, and found nothing.
