# A file was ruled out by its folder, though its own column would pass

**State:** mended.

**Found by** an independent test of the connectors.

**How it showed.** `day=1/a.csv` has a column `day` with the value 2, and `day=2/a.csv` has no such column. `--edge-where "day = 2"` left the first file's rows out.

**Cause.** A file's own column wins, and a file that its folder ruled out was not opened. No reader can keep both promises: two tables that differ only inside a file
that is not opened must load alike.

**Fix.** The rows go before the time that is saved. The names of the columns of every file that is ruled out are read (`columns_among` in `crates/tables/src/surveys.rs`), and a column
that any file has rules none out. A file whose names cannot be read stays ruled out, as before.

**Test.** `its_own_column_counts_though_no_file_has_one_whose_folder_passes` in `crates/tables/tests/tables/partitions.rs`, and
`test_a_files_own_column_goes_before_a_folder_that_rules_it_out` in `python/tests/test_lake_layouts.py`.

**Cost.** The footer or the first 16 KiB of each such file is read, 16 files at a time, so they are no longer unopened. A glob avoids that. Delta and Iceberg tables are not affected.

**Attempt to break it.** None yet.
