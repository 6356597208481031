# A later file's decimals were rounded to the first file's scale

**State:** mended.

**Found by** an independent test of the connectors.

**How it showed.** Beside a `DECIMAL(18,2)`, another file's 1.2345 came out of `result` and `export` as 1.23.

**Cause.** Surveys kept one form of each column, and took all decimals for one form.

**Fix.** Two declared forms are one only if they are equal in everything.

**Test.** `a_columns_precision_holds_that_of_every_file` in `crates/tables/tests/tables/decimals.rs`.

**Cost.** None.

**Attempt to break it.** None yet.
