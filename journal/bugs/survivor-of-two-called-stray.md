# The survivor of two machines was taken for a stray

**State:** mended, unless the survivor has restarted. **Found by** an independent attempt to break [the keeping of the embedded catalogue](embedded-catalogue-single-copy.md).

**How it showed.** The coordinator's machine was replaced by two. They began a new cluster, while the survivor called with the whole catalogue (P12, P20).

**Cause.** One machine of another cluster never counted beside two of the leader's own.

**Fix.** It counts if the catalogue has confirmed nothing and the node's process has had a leader. One that has restarted since still cannot be told from a stray.

**Test.** `one_machine_that_has_outlived_its_leader_is_no_stray_to_an_unused_catalogue`.

**Cost.** To begin anew at the same address, stop every old node first.

**Attempt to break it.** An independent test of the operator's tools tried two new machines that call first, and found nothing.
