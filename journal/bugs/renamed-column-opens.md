# A closed column opens when a later snapshot renames it

**State:** mended. **Found by** an independent test of access.

**How it shows.** A grant of `night-*` closes `salary`. The next night's table calls it `salary_eur`. The load gives no warning, `grants` still shows the exception, and the user reads the values.

**Cause.** `granted` in `crates/coordinator/src/rights.rs` keeps only the closed names.

**Fix.** The record of a grant with `--except` lists the columns that its snapshots and loads had when it was given, and it opens no other. Giving it again adds those that have come since.
A leader gives each grant of an earlier release the columns that its snapshots have then.

The closed columns are worked out for each snapshot, since a job's texts also hold aliases and options, and so cannot be held against a list of open names.
The check of load roots goes only by the names in `--except`. Otherwise one grant of `*` would refuse everybody's next load from a root.

**Test.** `test_a_closed_column_stays_closed_under_another_name` in `python/tests/test_known_access.py`, and the last two tests of `crates/coordinator/src/cluster/tests/grants.rs`.

**Cost.** A field in the record, which counts in the giver's limit on grants. A harmless new column needs the grant to be given again, and one that is given before any matching snapshot opens no column at all.
A column that takes an open one's name is open.

**Attempt to break it.** An independent test found no way through. It noted that giving a grant again, even to close one more column, opens all that have come since, and that no command lists them. With 1,900 columns, the 75th such grant passed the limit on the size of grants.
