# A long quoted field whose lines looked like rows failed a load

**State:** mended.

**How it showed.** A valid text file was refused if a quoted field that the samples missed had over 64 KiB of lines with the width of
rows just before a multiple of 8 MiB. No row was lost or repeated.

**Cause.** A split's reader starts 64 KiB early, and nothing in those lines shows that they are inside quotes.

**Fix.** If an attempt finds any mistake in the input, and some text file was cut into splits, the load is tried again with each
text file as one split (`Plan::uncut`), and the nodes drop what they had read. Any mistake counts, because the false rows may show
as a bad value or a repeated id before the two splits are seen to disagree. `verify` does the same.

**Test.** `tests/cluster/input.rs`, `a_long_quoted_field_whose_lines_look_like_rows_may_lie_across_two_splits`, which replaces the
expected failure. With faf19f1 its first load was refused.

**Cost.** None for a load that succeeds at once. In the second attempt one thread reads each file, so a real mistake far into a
large text file is reported only when that thread has reached it. Making every cut certain was weighed instead: a row may have 16
MiB, so each split of 8 MiB would have had to read twice that beside it.

**Attempt to break it.** 24 loads of such a file, most with a node killed or paused or the leader killed, all had exactly its edges. So had a load
that was suspended while it read its edges, and then met the field in its vertex table. Nothing was found.
