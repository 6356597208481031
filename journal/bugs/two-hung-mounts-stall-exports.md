# Two destinations that hang hold up exports to all others

**State:** open.

**How it showed.** While a file system that two exports wrote to was frozen, an export to a sound one did not end. Jobs and loads
go on.

**Cause.** A call that hangs keeps its thread. One destination may have all but one of the turns that exports get, so two can have
them all.

**What was tried.** The folders of one mount now count as one destination, which mends the case above on a running cluster. Two
mounts, or two prefixes in S3 until their requests time out, can still do it. A thread for each destination would mend that, but a
node promises at most 3T + 8 threads, and no call on a hung mount can be taken back.

**Test.** `crates/node/src/outlet.rs`: `two_folders_of_a_mount_that_hangs_hold_up_no_export_elsewhere` passes, and
`two_mounts_that_hang_hold_up_no_export_elsewhere` is expected to fail.

**Cost.** Exports to several folders of one mount together have one call fewer under way on a node.
