# `--with label` is refused for a `leiden` result that has no such column

**State:** mended for `result`, and open for `export`. **Found by** an independent test of the upgrade from d6836233 (P85, P24, P10).

**How it shows.** A vertex table has a column `label`. After the upgrade, `result --with label` and `export --with label` fail for every `leiden` result, with "the result already has a column label".
That is untrue of a result which d6836233 stored. The same goes for `origin` and `cycles` with `members`. Nothing is lost, and the result can be read without that column.

**Cause.** 0.2.0 gave those jobs a new column. Results now [keep their columns' names](upgrade-made-result-unreadable.md), but an earlier result's record does not say which release stored it, so it is given the longer list.
For a new result the two names do collide, and `--with` cannot rename one.

**Fix.** If `--with` names a result's last column, the leader first asks a node for one row, which shows the columns that were stored. An export is planned within the state machine, which cannot ask.

**Test.** `results_that_lack_a_later_column_are_read_and_used_without_it` in `tests/cluster/upgrades.rs`. The export has none: it looks for the property before it compares names, so it needs a fixture from before 0.2.0 whose vertices have a column `label`.
