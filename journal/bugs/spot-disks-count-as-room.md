# Disks that can take no copies counted in the default quota

**State:** mended. **Found by** an independent test of the operator's tools.

**How it showed.** With a spot machine that had a large disk, one user filled the ordinary disks within her `stored_bytes`.

**Cause.** The room was the sum over all nodes.

**Fix.** Spot and draining nodes do not count. Room that only one rack or machine has still does. Leaving that out was tried, and failed the jobs of a user whose data fitted well.

**Test.** `the_room_for_copies_is_that_of_ordinary_machines_even_while_one_is_down` in `crates/coordinator/src/cluster/tests/sitting_out.rs`.

**Cost.** The default quota is lower on such clusters.

**Attempt to break it.** None yet.
