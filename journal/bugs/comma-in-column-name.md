# A column with a comma in its name could not be asked for

**State:** mended.

**Found by** an independent test of the clients.

**How it showed.** `--with` and `with_columns` took it for two. So did `--edge-columns` and `--except`.

**Cause.** Lists were parted at every comma.

**Fix.** A name may be in double quotes (`crates/api/src/column_list.rs`). Python quotes the items of a list.

**Test.** `test_a_columns_name_may_have_a_comma` in `python/tests/test_extremes.py`.

**Cost.** A name that begins and ends with a quote must now be quoted.

**Attempt to break it.** None yet.
