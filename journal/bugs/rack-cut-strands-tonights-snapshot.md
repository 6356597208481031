# A restart during a cut between racks stranded the latest snapshot

**State:** mended. **Found by** an independent test of the operator's tools.

**How it showed.** Two racks were cut apart, and a snapshot was loaded into the one that worked. A node's restart made the racks change places, and the snapshot's jobs waited for the link.

**Cause.** The side that sits out was chosen without regard to where the copies are.

**Fix.** The sides change places if that strands fewer open jobs, and leaves enough machines to store on.

**Test.** `the_side_of_a_cut_works_that_has_what_the_jobs_need` in `crates/coordinator/src/cluster/tests/certainty.rs`.

**Cost.** Work that is running when the sides change resumes from its checkpoint, or starts again. While a node is cut off, the leader looks through the open jobs once a second.

**Attempt to break it.** None yet.
