# A plain export and a joined one in one folder read as both tables

**State:** mended.

**How it showed.** `export --to DIR` and then `export --join --to DIR` both succeeded.

**Cause.** Neither looked at the folders below its table, or at the one above.

**Fix.** Whichever comes second is refused. See [output-joins-partitioned-table](output-joins-partitioned-table.md).

**Test.** `tests/cluster/exports.rs`, `a_joined_table_shares_its_folder_with_no_other_and_only_another_replaces_it`. With 9fc7536
the second export succeeded.

**Cost.** The two need separate folders.

**Attempt to break it.** Only its test was run again, after the later changes to publishing. It passes.
