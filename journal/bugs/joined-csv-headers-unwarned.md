# Text files that were joined with `cat` could load wrongly with no warning

**State:** mended.

**How it showed.** With string ids, a second header in another order or in capitals became an edge, and the rows after it were reversed. A second byte order mark became
part of an id (P61).

**Cause.** A repeated header had to be the first one, byte for byte.

**Fix.** A row is warned of if it has the header's names in any order and any capitals, and so is an id that starts with a byte order mark.

**Test.** `the_start_of_a_file_that_was_joined_to_another_is_warned_of` in `crates/io/tests/tables/guesses.rs`, which failed before.

**Cost.** With string ids, each row is searched for the first id's name.

**Attempt to break it.** The first cases are warned of on a cluster. Ordinary files from PyArrow, pandas, Polars, DuckDB and Spark with string ids drew no such
warning. Among string ids, `sqlcmd`'s line of dashes was read as ids in silence, and is now warned of. `psql`'s count of rows fails the load, unless the table has one column.
