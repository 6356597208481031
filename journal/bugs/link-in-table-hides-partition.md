# A link in a table hid a partition

**State:** mended.

**Found by** an independent test of loads.

**How it showed.** Beside `current -> day=2`, that day's rows had a NULL day. With `day=3 -> day=2`, a filter for day 3 read
nothing of it.

**Cause.** Only the first path to a file was kept, before values were taken from it and files were ruled out.

**Fix.** A file is listed once in each partition. A path that only says less than another is dropped. Repeats go after pruning,
and are refused if they differ in a column that is read.

**Test.** `crates/tables/tests/tables/links.rs`.

**Cost.** A linked folder is listed again, up to 100,000 names in all.

**Attempt to break it.** It was among [the fixes to input](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
