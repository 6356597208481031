# A node that sat out for a cut could not be drained

**State:** mended. **Found by** an independent test of the operator's tools.

**How it showed.** `drain --wait` of such a node had not returned after 100 s, with no copy missing.

**Cause.** A node left only once it had dropped its copies, and it drops one only after it has had the replicas read theirs back.

**Fix.** The copies of a draining node that is cut off do not count, and it leaves like one that is down: when everything is durable without it.

**Test.** `a_node_that_is_cut_off_leaves_once_the_others_have_its_copies_though_it_drops_none` in `crates/coordinator/src/cluster/tests/departures.rs`.

**Cost.** The other copies are not read back first.

**Attempt to break it.** An independent test of the operator's tools tried the drain of a whole rack that was cut off, and found nothing.
