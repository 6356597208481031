# `link/../table` loaded another Delta table

**State:** mended.

**Found by** an independent test of the connectors.

**How it showed.** A spec in a linked folder named `../payments`, and the table beside the link was loaded.

**Cause.** The path was made a URL, which drops `link/..` by its letters.

**Fix.** The file system resolves the path up to its last `..` first.

**Test.** `python/tests/test_lake_layouts.py`, `test_dots_after_a_link_lead_where_the_file_system_says`.

**Cost.** None.

**Attempt to break it.** It was among [the fixes to input](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
