# A repeated header in quotes loaded as an edge

**State:** mended. **Found by** an independent test of the readers and of values.

**How it showed.** Two files with quoted headers and string ids were joined. If the second had `dst` before `src`, its header became an edge and all its edges were reversed.

**Cause.** Quotes marked a line as a row, even where the file's own header had them.

**Fix.** They do so only if the header has none.

**Test.** `test_a_quoted_header_that_is_repeated_is_no_edge` in `python/tests/test_known_input.py`.
