# A leader that woke left `_SUCCESS` beside part of a table, or beside none

**State:** mended.

**How it showed.** A leader was frozen while it published an export to S3. On waking it deleted files of a later export of the
same results, under that export's marker. Frozen before the marker, it later marked the empty folder of a failed job.

**Cause.** It went on with steps that it had planned before the freeze, and the storage could not refuse them. A table's names
recurred whenever it was exported again.

**Fix.** Downloads and exports now [publish in one way](../../docs/architecture.md#how-a-table-is-published). All that becomes visible,
the marker too, is moved out of a hidden folder of the publisher's own, which the next publisher removes first. On a disk removals
are moves into that folder. In S3 an export's names never recur. What remains is
[a late removal in S3](late-removal-takes-marker.md).

**Test.** `crates/io/src/tables/publish/tests.rs`, `a_leader_that_wakes_at_any_step_leaves_a_later_table_whole`, freezes a
publisher before each of its calls, on a disk and in a bucket, in seven histories. It fails if other turns are not ended, and if
names in S3 recur. The reproduction says `held`. The script looks for its second moment by names that begin with `part-`, so the
marker in a turn is called `part-last`.

**Cost.** In S3 each file is copied twice inside the bucket instead of once, and a download once instead of never; a download of
over 5 GB is uploaded straight to its name. Mending one damaged part there copies all. Taking over from a publisher that died
waits a second. Parts in S3 have longer names, which 9fc7536 refuses to replace. An export's plan has two more fields.

**Attempt to break it.** The steps were read again for a freeze at each, and the reproduction still says `held`. The test excused
two losses in S3. One of them, a later download, is mended where the server honours `If-Match`; the other is open.
