# A quarantine outlasted a job's wait for nodes

**State:** mended. **Found by** an independent check of clients' records against the promises.

**How it showed.** A node's disk was full for a second, on four occasions. A job that needed that node's memory then failed with "does not fit", although every node was sound.

**Cause.** The fourth quarantine lasts 120 s, and a job waits 64 s for nodes. Slow nodes were recalled for their memory, and quarantined ones were not. The count of quarantines never fell.

**Fix.** Work that would fail for memory recalls the quarantined nodes by the same path as slow ones. It does so once, so it still ends if the node stays bad. The count starts afresh after 16 sound minutes.

**Test.** The last four in `crates/coordinator/src/cluster/tests/quarantine.rs`.

**Cost.** A node that is still bad interrupts work once more, and the job then waits another 64 s before it fails.

**Attempt to break it.** None yet by anyone else.
