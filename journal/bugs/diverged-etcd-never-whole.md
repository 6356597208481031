# With etcd's members at different states, two coordinators led for ever

**State:** mended. **Found by** a run of [the checks of the promises](../promise-checks.md), and shown in the simulation.

**How it showed.** The members' disks were put back to different moments. One coordinator got the writes back from the nodes. Another led the other state, answered no read, and never became a standby (P18, P30).

**Cause.** A coordinator stayed with a member for as long as that answered, so nothing showed it its rival.

**Fix.** A leader that is unproven, or has no node, tries the next member after every failure timeout. If the members agree, that changes nothing. If not, its next write fails, and it stands by there.

**Test.** `testing/simulation/tests/simulation/forgetting.rs`, `a_cluster_becomes_whole_though_the_members_of_its_store_differ`. The run on real etcd was not repeated, since its members diverged by chance.

**Cost.** Such a leader may wait 2 s for a member that is silent. The members themselves still differ, and must be replaced.

**Attempt to break it.** None yet.
