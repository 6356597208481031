# `--header` reversed a file's edges

**State:** mended.

**Found by** an independent test of the clients and connectors.

**How it showed.** Headers `debtor,creditor` and `creditor,debtor` were both read by position. With `--missing-header shared` a
header became an edge, and with both flags rows were dropped.

**Cause.** The ids were renamed before headers were compared, and each flag was taken for proof about every file.

**Fix.** One name in two places is refused, as are `shared` with nothing to share, and a line on which the two flags disagree.

**Test.** `crates/tables/tests/tables/disagreements.rs`.

**Cost.** Such loads need `--src` and `--dst`.

**Attempt to break it.** None yet.
