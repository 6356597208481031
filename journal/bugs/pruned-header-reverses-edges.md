# A header that was ruled out reversed edges

**State:** mended.

**Found by** an independent test of the connectors.

**How it showed.** With `--missing-header shared`, a filter ruled out the file that had the header `dst,src`. The rest was read by
position.

**Cause.** Files were ruled out before headers were looked for.

**Fix.** If a kept file has no header, the table's first file is looked at too, and with `shared` all are. `shared` with nothing
to share is refused.

**Test.** `crates/tables/tests/tables/partitions.rs`, `a_header_counts_though_its_file_is_ruled_out`.

**Cost.** The first lines of those files are read.

**Attempt to break it.** It was among [the fixes to input](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
