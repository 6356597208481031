# Another program's `result.parquet` was deleted

**State:** mended.

**How it showed.** A download replaced a file that Rust's Parquet library had written, and whose first column was `id`.

**Cause.** Release 0.1.0 wrote no label, so such a file was taken for one of its results.

**Fix.** Only the label proves a file to be Phantom's, and only beside that library's name, since Arrow can carry a label over
into a user's own file. A footer that cannot be fetched is an error, and no longer a sign of damage.

**Test.** `tests/cluster/downloads.rs`, `a_file_of_the_same_parquet_library_is_not_taken_for_a_result`. With 9fc7536 the command
succeeded. The reproduction says `held`.

**Cost.** A download of release 0.1.0 must be removed by hand. Those of 9fc7536 all have the label.

**Attempt to break it.** The code was read for any removal of a visible file that no label or version proves to be Phantom's, and
none was found. The reproduction still says `held`.
