# A line that was logged to a frozen disk silenced its node

**State:** mended. **Found by** reading, during [the mend of hung disks](most-disks-hang-and-count.md).

**Cause.** Whichever thread logged a line wrote it, and the others waited for its lock. Lines were held back only once the node's own disk had stalled for 4 s. A line before that, a log on another disk or in a full pipe,
or any log of a coordinator could so stop the thread that sends heartbeats (P39).

**Fix.** The thread that starts write-back also writes the log (`crates/runtime/src/background.rs`), so the limit on threads is the same. A line is waited for half a second at most, and not at all behind a call that is under way.

**Test.** `a_log_that_hangs_holds_nobody_up_and_gets_the_lines_when_it_answers`.

**Cost.** Two thread switches for each line. A process that is killed while its disk is busy or hung loses the lines that were still held.

**Attempt to break it.** None yet.
