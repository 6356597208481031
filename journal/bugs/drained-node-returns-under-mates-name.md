# A drained node came back under the name of a host that shares its machine

**State:** mended. **Found by** an independent attempt to break the fixes for copies.

**How it showed.** A drained host that had a spare name was restarted while the host with the first name was down. It joined under that name, and took copies.

**Cause.** A node's spare name was sought among the nodes of the cluster, and not among those that had left.

**Fix.** It is sought among both.

**Test.** `a_drained_host_does_not_come_back_under_the_name_of_one_that_shares_its_machine` in `crates/coordinator/src/cluster/tests/departures.rs`.

**Cost.** None.

**Attempt to break it.** An independent test of the operator's tools found [drained-host-returns-beside-its-successor](drained-host-returns-beside-its-successor.md).
