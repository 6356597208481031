# A file is ruled out by its folder, though its own column would pass

**State:** mended by a change of rule. **Found by** an independent test of the connectors.

**How it shows.** `day=1/a.csv` has a column `day` with the value 2, and `day=2/a.csv` has no such column. `--edge-where "day = 2"` leaves the first file's rows out.
Spark gives the same rows, since there a folder's value goes first.

**Cause.** A file's own column wins, and a file that its folder rules out is not opened. If any file that is kept has the column, all are opened.

**Fix.** Where only some files have the column, the folders decide, as in Spark and DuckDB, and a file that is read must agree with its folder. So no two loads of such a table that succeed contradict each other.
Where all files have it, their own values count, as before.

**Why the file's own value cannot count there.** No reader can keep both promises: two tables that differ only inside a file that is not opened must load alike. Opening every file would break the second
for all partitioned tables, and letting the folder win would break the first for all tables whose files have the column.

**What was tried.** The footer or the first 16 KiB of every file that is ruled out was read, and a damaged one passed over. That gave the right rows. It was undone, since
a night's load then opens every file of a table's history.

**Test.** `test_folders_decide_a_column_that_only_some_files_have` in `python/tests/test_lake_layouts.py`.
