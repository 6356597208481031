# Jobs failed while no copy could be read for a few seconds

**State:** mended.

**How it showed.** In simulation, every disk failed its reads for a while. Jobs that were submitted meanwhile failed with "both
copies of a shard of snapshot graph are lost or down".

**Cause.** The leader waited for nodes that were down, but did not know that a node which was up might get its copies back.

**Fix.** A node's listing says whether it withholds any copy. For 90 s from then, the leader waits as it does for a node that is
expected back.

**Test.** `testing/simulation/tests/sick_disks.rs`, `jobs_wait_while_no_disk_can_be_read`, which failed so with the fix undone.

**Cost.** A listing has a new field. After a read error, work that can never run may take 90 s longer to fail.

**Attempt to break it.** The test's eight seeds vary the number of nodes and the length of the fault, and half of them restart a
node during it.
