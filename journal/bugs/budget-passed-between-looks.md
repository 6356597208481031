# The memory limit was passed between two looks at it

**State:** mended.

**How it showed.** `crates/runtime/tests/budget.rs` failed in 4 of 17 runs on a busy host, with a peak of up to 20 MiB over the
limit.

**Cause.** Touching memory that is already allocated is seen only by asking the kernel, which was done once a millisecond. Huge
pages fill much faster than that. And while one thread was asking, the others took its lock as a reason not to, however long it
was off its processor.

**Fix.** The next look is due after the time in which the room that is left could be filled, and a thread for which it is due
waits for the one that is looking. The test of a nested driver also waits until the inner driver has freed its memory, as it
already did for the outer one. Its limits are unchanged.

**Test.** `work_that_touches_a_huge_page_between_safe_points_is_stopped_in_time` in that file. Without the fix it peaked at
269,574,144 bytes of 268,435,456.
With the fix its whole file passed 200 times in a row on a busy host, and 200 more at `c63bd89`.

**Cost.** A node that has allocated more than its limit, and is within 256 MB of that limit, reads `/proc/self/statm` more often.
Not measured.

**Attempt to break it.** The file's tests passed 12 times in a row on a busy host. The change was read for a look that is skipped
or a lock that is taken twice, and neither was found. The test of a nested driver checks the same error, peak and freed memory as
before, at the moment when the inner driver has ended.
