# Copies in one rack counted as whole while the other rack was cut off

**State:** mended. **Found by** an independent test of the operator's tools.

**How it showed.** Jobs were confirmed in one rack with `under_replicated` 0, while the other rack was connected to the leader but sat out for a cut link.

**Cause.** Nodes that were cut off, or whose disks hung, did not count among the racks that are up.

**Fix.** Every node counts that has a session and is not leaving. The commit still goes ahead.

**Test.** `what_is_stored_in_one_rack_while_the_other_is_cut_off_counts_as_under_replicated` in `crates/coordinator/src/cluster/tests/certainty.rs`.

**Cost.** `under_replicated` stays above 0 until the link is mended.

**Attempt to break it.** None yet.
