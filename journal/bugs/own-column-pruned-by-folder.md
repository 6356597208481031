# A file is ruled out by its folder, though its own column would pass

**State:** open. **Found by** an independent test of the connectors.

**How it shows.** `day=1/a.csv` has a column `day` with the value 2, and `day=2/a.csv` has no such column. `--edge-where "day = 2"` leaves the first file's rows out.
Spark gives the same rows, since there a folder's value goes first.

**Cause.** A file's own column wins, and a file that its folder rules out is not opened. If any file that is kept has the column, all are opened.

**Why it stays.** No reader can keep both promises: two tables that differ only inside a file that is not opened must load alike. Opening every file would break the second
for all partitioned tables, and letting the folder win would break the first for all tables whose files have the column.

**What was tried.** The footer or the first 16 KiB of every file that is ruled out was read, and a damaged one passed over. That gave the right rows. It was undone, since
a night's load then opens every file of a table's history.

**Test.** `test_a_files_own_column_goes_before_a_folder_that_rules_it_out` in `python/tests/test_lake_layouts.py` is expected to fail.
