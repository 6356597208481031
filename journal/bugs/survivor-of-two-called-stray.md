# The survivor of two machines was taken for a stray

**State:** mended. **Found by** an independent attempt to break [the keeping of the embedded catalogue](embedded-catalogue-single-copy.md).

**How it showed.** The coordinator's machine was replaced by two. They began a new cluster, while the survivor called with the whole catalogue (P12, P20).

**Cause.** One machine of another cluster never counted beside two of the leader's own.

**Fix.** It counts if the catalogue has confirmed nothing and the node's process has had a leader. One that has restarted since cannot be told from a stray, and an independent test of copies and membership lost a cluster so.
Beyond loopback it now counts too, since to take a stray's catalogue loses nothing: the new one has confirmed no write. After `phantom catalogue init`, or any other write, a lone stranger is turned away.

**Test.** `one_machine_that_has_outlived_its_leader_is_no_stray_to_an_unused_catalogue`, and `a_survivor_that_has_rebooted_is_a_stray_only_once_the_operator_has_called_the_cluster_new`.

**Cost.** To begin anew at the same address, stop every old node first, and empty its folder before it is started again.

**Attempt to break it.** An independent test of the operator's tools tried two new machines that call first, and found nothing.
