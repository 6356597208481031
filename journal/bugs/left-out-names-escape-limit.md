# The names of left-out columns escaped their limit

**State:** mended.

**How it showed.** A Parquet table with 300 list columns whose names had 10,000 letters made a snapshot whose entry in `graphs` had 3
MB. It now has 14 kB.

**Cause.** The names of a snapshot's columns are bounded because they are in the catalogue and in every list of snapshots. So are its
warnings, which quoted in full the name of each column that was left out, or was read as text for a stray word.

**Fix.** A warning quotes 200 characters of a name. Those of one kind name 50 columns of a table, and count the rest.

**Test.** `crates/io/tests/tables/parquet_types.rs`, `the_warnings_of_a_table_are_short_however_many_columns_are_left_out`. It
failed with the limit on columns taken out.

**Cost.** None known.

**Attempt to break it.** Every warning was read for what it quotes. The one that a column `id` was left out still had all of the name given with `--id`.
It now has 200 characters, and the test, which failed with it, has that case.
