# A spot node that had been stopped kept its machine from storing for good

**State:** mended before any release had it. **Found by** an independent attempt to break the fixes for copies.

**How it showed.** A `--spot` node ran for a second on one of two ordinary machines. Jobs then waited for machines without end.

**Cause.** [Its flag holds for its machine](spot-machine-copy-counts.md) until it is forgotten, and it was forgotten only once everything had two copies.

**Fix.** A node that has called itself spot is forgotten 64 s after it has gone, whatever lacks a copy. That deletes nothing, and it is not called drained.

**Test.** `a_machine_stores_again_once_its_spot_node_has_long_been_gone` in `crates/coordinator/src/cluster/tests/sitting_out.rs`.

**Cost.** Such a cluster still waits for those 64 s, or for `give-up`.

**Attempt to break it.** An independent test of the operator's tools tried a new leader and a lost machine, and found nothing.
