# Rows under a hidden name were left out in silence

**State:** mended.

**Found by** an independent test of the connectors.

**How it showed.** `payments/**/*.parquet` loaded half of the payments and gave no warning, since the others were in `_late/`. The folder's own path was refused. So it was only if the hidden files had one of
four extensions: Athena's parts, which have none, were dropped, and so were `_b.gz`, `_B.CSV` and `_delta_0302.csv`.

**Cause.** A glob handed on only the hidden names beside the files that it had picked. And a hidden file was surveyed only if its name looked like data and did not begin like a writer's log.

**Fix.** `listing/hidden.rs` has the one rule. Whatever only a `_` keeps out is surveyed, unless its whole name is a writer's bookkeeping. A glob follows such folders as it does the others, so it is refused for just those
files that it would have matched. A hidden file without a header is like the table's if it has the same extension, or the same delimiter and width.

| not chosen | why |
|---|---|
| refusing names with a `.` in front too | They are mostly copies and drafts, such as `.ipynb_checkpoints` and Flink's parts in progress. They get a warning if they, or the files directly in them, have the table's extension |
| walking such a folder | `.snapshot` holds a whole file system many times over |

**Test.** `crates/tables/tests/tables/hidden.rs`.

**Cost.** A survey of each further file with a `_`, and a listing of each hidden folder. None was timed. Files such as `_README` now get the warning too.
