# `--edge-columns` refused a header in other capitals

**State:** mended.

**Found by** loading one small table as spreadsheets save it.

**How it showed.** `SRC,DST,AMOUNT` gave its ids, but no `amount`.

**Cause.** Only ids were looked for in other capitals.

**Fix.** So is a column that is kept or filtered by, if no file spells it as it was asked for.

**Test.** `a_header_may_have_the_edge_columns_that_are_asked_for_in_other_capitals` in `crates/tables/tests/tables/arrangements.rs`.

**Cost.** Such input is surveyed twice.

**Attempt to break it.** None yet.
